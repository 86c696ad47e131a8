//! The state of every member at one time, for `status` and `top`.

use std::time::Duration;

use bytesize::ByteSize;
use futures_util::future::join_all;
use kvfence_client::ClientConfig;
use kvfence_client::admin::{AdminError, fetch_status};
use kvfence_core::ring::{Member, MemberState, Ring};
use kvfence_net::NetError;
use kvfence_node::status::{MembershipStatus, NodeStatus};

use crate::output::{escape_control_characters, format_percentage};

/// Why a member's status is missing.
pub struct StatusError {
    /// `unreachable`, or for a node that answered, a cause such as `version_mismatch`.
    pub state: &'static str,
    pub message: String,
}

impl From<AdminError> for StatusError {
    fn from(error: AdminError) -> Self {
        let state = match &error {
            AdminError::Connection { error: NetError::Closed | NetError::Io(_), .. } => "unreachable",
            AdminError::Connection { error, .. } => error.get_label(),
            AdminError::Rejected { .. } => "rejected",
            _ => "unreachable",
        };
        Self { state, message: error.to_string() }
    }
}

pub struct MemberSnapshot {
    pub member: Member,
    /// The node's answer, or the reason for its absence.
    pub status: Result<NodeStatus, StatusError>,
}

impl MemberSnapshot {
    /// Whether the node has a lease under the ring's epoch.
    pub fn is_serving(&self) -> bool {
        self.status.as_ref().is_ok_and(|status| {
            status.lease_remaining_seconds.is_some() && status.epoch == Some(self.member.epoch.to_string())
        })
    }

    /// Returns `serving`, `joining`, `draining`, `leaving`, `fenced` or a [`StatusError::state`].
    pub fn get_state(&self) -> &'static str {
        match &self.status {
            Err(error) => error.state,
            Ok(status) if !self.is_serving() => {
                if status.is_stopping {
                    "leaving"
                } else {
                    "fenced"
                }
            }
            Ok(status) if status.is_stopping => "draining",
            Ok(_) if self.member.state == MemberState::Active => "serving",
            Ok(_) => "joining",
        }
    }

    /// Returns the member's state in the ring.
    pub fn get_member_state(&self) -> &'static str {
        match self.member.state {
            MemberState::Standby => "standby",
            MemberState::Transit => "transit",
            MemberState::Active => "active",
        }
    }

    /// Returns the blocks that have yet to leave the node, as `-N`, and to reach it, as `+N`.
    pub fn format_moves(&self) -> String {
        match self.status.as_ref().map(|status| (status.moves.outgoing_count, status.moves.incoming_count)) {
            Err(_) => "-".to_owned(),
            Ok((0, 0)) => "0".to_owned(),
            Ok((outgoing_count, 0)) => format!("-{outgoing_count}"),
            Ok((0, incoming_count)) => format!("+{incoming_count}"),
            Ok((outgoing_count, incoming_count)) => format!("-{outgoing_count} +{incoming_count}"),
        }
    }

    /// Returns the size of the node's drives, the share that is used, and the number of blocks on them.
    pub fn format_disk(&self) -> Option<[String; 3]> {
        let disk = self.status.as_ref().ok()?.disk.as_ref()?;
        let used = format_percentage(disk.used_bytes as f64, disk.capacity_bytes as f64);
        Some([ByteSize(disk.capacity_bytes).to_string(), used, disk.block_count.to_string()])
    }

    /// Returns the epoch without its generation, which all members share.
    pub fn format_short_epoch(&self) -> String {
        format!("{}-{:04x}", self.member.epoch.revision, self.member.epoch.incarnation >> 48)
    }
}

/// Asks all members concurrently. The result is in natural order: `cache-2` precedes `cache-10`.
pub async fn collect_snapshots(ring: &Ring, config: &ClientConfig, timeout: Duration) -> Vec<MemberSnapshot> {
    let requests = ring.members.iter().map(|member| async move {
        let json = fetch_status(&member.address, config, timeout).await.map_err(StatusError::from);
        let status = json.and_then(|json| {
            serde_json::from_str(&json)
                .map_err(|error| StatusError { state: "bad_status", message: error.to_string() })
        });
        MemberSnapshot { member: member.clone(), status }
    });
    let mut snapshots = join_all(requests).await;
    snapshots.sort_by_cached_key(|snapshot| {
        let name = &snapshot.member.name;
        (name.trim_end_matches(|character: char| character.is_ascii_digit()).to_owned(), name.len())
    });
    snapshots
}

pub fn format_summary(ring: &Ring, snapshots: &[MemberSnapshot]) -> String {
    let serving_count = snapshots.iter().filter(|snapshot| snapshot.is_serving()).count();
    let (revision, generation) = (ring.version.revision, ring.version.generation);
    let statuses = snapshots.iter().filter_map(|snapshot| snapshot.status.as_ref().ok());
    let moves = match statuses.map(|status| status.moves.outgoing_count).sum::<u64>() {
        0 => String::new(),
        block_count => format!("; {block_count} blocks to move"),
    };
    let lost = match ring.lost_epochs.len() {
        0 => String::new(),
        lost_count => format!("; {lost_count} lost"),
    };
    format!(
        "{serving_count} of {} members serving{lost}{moves}; ring revision {revision} of generation {generation}",
        snapshots.len()
    )
}

/// Returns one sentence for each condition of the whole cluster that an operator must know.
pub fn list_warnings(ring: &Ring, snapshots: &[MemberSnapshot]) -> Vec<String> {
    let statuses: Vec<_> = snapshots.iter().filter_map(|snapshot| snapshot.status.as_ref().ok()).collect();
    let memberships = || statuses.iter().map(|status| &status.membership);
    let count_members = |has_condition: fn(&MembershipStatus) -> bool| {
        memberships().filter(|status| has_condition(status)).count()
    };
    let foreign_count = memberships().map(|status| status.foreign_ring_count).max().unwrap_or(0);
    let conflict_count = count_members(|status| status.has_secret_conflict);
    let outage_count = count_members(|status| status.is_store_unreachable);
    let timeout_count = statuses.iter().filter(|status| status.is_retransmission_timeout_refused).count();
    let pending_count = memberships().map(|status| status.pending_purge_count).max().unwrap_or(0);
    // One witness completes a purge, so the shortest wait counts.
    let wait_seconds = memberships().map(|status| status.purge_wait_seconds.ceil() as u64).min().unwrap_or(0);
    let (member_count, lost_count) = (snapshots.len(), ring.lost_epochs.len());
    let warnings = [
        (foreign_count > 0).then(|| {
            let has_larger_ring = count_members(|status| status.has_larger_ring) > 0;
            let effect = if has_larger_ring { "This ring is not the largest, so its nodes are not ready" } else { "Their nodes are not ready" };
            match count_members(|status| status.has_second_store) {
                0 => format!("Rings with another secret have this cluster's name: {foreign_count}. {effect}; check each node's --secret-file."),
                _ => format!("Former members serve in a second ring on another membership store, so no purge completes. {effect}; check each node's --membership."),
            }
        }),
        (conflict_count > 0).then(|| format!("{conflict_count} of {member_count} members do not accept one of their secrets, because another ring has it.")),
        (outage_count > 0).then(|| format!("{outage_count} of {member_count} members cannot reach the membership store, and serve until their --outage-limit at most.")),
        (lost_count > 0).then(|| format!("Lost members: {lost_count}. Their keys have moved, but purges wait for them until their --outage-limit.")),
        (wait_seconds > 0 && count_members(|status| status.has_second_store) == 0).then(|| {
            let remedy = if outage_count == 0 { "; see `kvfence purge --old-nodes-stopped`" } else { "" };
            format!("Purges ({pending_count} pending) complete in about {wait_seconds} s{remedy}.")
        }),
        (timeout_count > 0).then(|| format!("{timeout_count} of {member_count} members cannot lower TCP's retransmission timeout; their logs name the remedy")),
    ];
    warnings
        .into_iter()
        .flatten()
        .chain(describe_unhealthy_drives(&statuses))
        .chain(describe_revocation_conflict(&statuses))
        .collect()
}

/// Returns the line that confirms a revocation: the members that answer agree, and have revoked a token.
pub fn describe_revocations(snapshots: &[MemberSnapshot]) -> Option<String> {
    let statuses: Vec<_> = snapshots.iter().filter_map(|snapshot| snapshot.status.as_ref().ok()).collect();
    let token_count = statuses.first()?.revoked_token_count;
    (token_count > 0 && describe_revocation_conflict(&statuses).is_none()).then(|| {
        format!(
            "Revoked tokens: {token_count}, the same on {} of {} members.",
            statuses.len(),
            snapshots.len()
        )
    })
}

fn describe_revocation_conflict(statuses: &[&NodeStatus]) -> Option<String> {
    let get_list = |status: &NodeStatus| (status.revoked_token_count, status.revoked_token_hash);
    let count_equal_lists = |list| statuses.iter().filter(|other| get_list(other) == list).count();
    // Among lists of equal length, the rare one is more likely to have a mistyped id.
    let longest = statuses
        .iter()
        .max_by_key(|status| (status.revoked_token_count, count_equal_lists(get_list(status))))?;
    let others = statuses.iter().filter(|status| get_list(status) != get_list(longest));
    let names =
        Vec::from_iter(others.map(|status| format!("{} ({})", status.name, status.revoked_token_count)));
    (!names.is_empty()).then(|| {
        let (name, count) = (&longest.name, longest.revoked_token_count);
        escape_control_characters(&format!(
            "These members have other revoked_tokens than {name} ({count}): {}.",
            names.join(", ")
        ))
    })
}

fn describe_unhealthy_drives(statuses: &[&NodeStatus]) -> Option<String> {
    let drives = statuses.iter().flat_map(|status| {
        let drives = status.disk.iter().flat_map(|disk| &disk.drives).enumerate();
        drives
            .filter(|(_, drive)| !drive.is_healthy)
            .map(|(index, drive)| format!("{} drive {index} ({})", status.name, drive.health))
    });
    let list = escape_control_characters(&drives.collect::<Vec<_>>().join(", "));
    (!list.is_empty()).then(|| format!("Drives out of use, whose blocks are unavailable: {list}."))
}
