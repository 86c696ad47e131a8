//! The state of every member at one time, for `status` and `top`.

use std::time::Duration;

use futures_util::future::join_all;
use kvfence_client::ClientConfig;
use kvfence_client::admin::{AdminError, fetch_status};
use kvfence_core::ring::{Member, Ring};
use kvfence_net::NetError;
use kvfence_node::status::NodeStatus;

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

    /// Returns `serving`, `draining`, `leaving`, `fenced` or a [`StatusError::state`].
    pub fn get_state(&self) -> &'static str {
        if let Err(error) = &self.status {
            return error.state;
        }
        match (self.is_serving(), self.member.weight) {
            (true, 0) => "draining",
            (true, _) => "serving",
            (false, 0) => "leaving",
            (false, _) => "fenced",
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
    format!(
        "{serving_count} of {} members serving{moves}; ring revision {revision} of generation {generation}",
        snapshots.len()
    )
}
