//! The membership flags of a node.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Command, FromArgMatches};
use kvfence_core::membership::{MAX_MEMBER_TIMEOUT, MIN_MEMBER_TIMEOUT, Timing};
use kvfence_core::ring::RunLayout;

use crate::etcd::EtcdOptions;

const MAX_OUTAGE_LIMIT: Duration = Duration::from_secs(24 * 3600);

/// The location of the membership store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreUrl {
    /// The `HOST:PORT` of `kvfence coordinator`.
    Embedded(String),
    /// The `HOST:PORT` of each etcd member.
    Etcd(Vec<String>),
}

impl FromStr for StoreUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_address = |address: &str| {
            let address = address.trim().trim_end_matches('/');
            let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains(['/', ',']) && port.parse::<u16>().is_ok()
            });
            ensure!(is_valid, "the address {address:?} is not HOST:PORT");
            Ok(address.to_owned())
        };
        match text.trim().split_once("://") {
            Some(("embedded", address)) => parse_address(address).map(Self::Embedded),
            Some(("etcd", list)) => list.split(',').map(parse_address).collect::<Result<_>>().map(Self::Etcd),
            _ => bail!("expected embedded://HOST:PORT or etcd://HOST:PORT,HOST:PORT"),
        }
    }
}

/// How a node takes part in membership.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Membership")]
pub struct MembershipOptions {
    /// The membership store: embedded://HOST:PORT or etcd://HOST:PORT,HOST:PORT
    #[arg(long = "membership", env = "KVFENCE_MEMBERSHIP", value_name = "URL")]
    pub url: StoreUrl,
    /// Peers remove a node that has sent no heartbeat for this long; a value above 6s is lowered
    #[arg(long, env = "KVFENCE_MEMBER_TIMEOUT", value_name = "DURATION", default_value = "6s")]
    #[arg(value_parser = parse_member_timeout)]
    pub member_timeout: Duration,
    /// The longest outage of the membership store that nodes serve through, and the longest wait of a purge after one
    #[arg(long, env = "KVFENCE_OUTAGE_LIMIT", value_name = "DURATION", default_value = "5m")]
    #[arg(value_parser = parse_outage_limit)]
    pub outage_limit: Duration,
    /// Consecutive blocks that start on one node; a node does not join a ring with another value
    #[arg(long, env = "KVFENCE_RUN_LENGTH", value_name = "COUNT", default_value_t = RunLayout::default().run_length)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=64))]
    pub run_length: u8,
    /// The flags for an `etcd://` URL.
    #[command(flatten)]
    pub etcd: EtcdOptions,
}

impl MembershipOptions {
    /// Parses `flags` as a node's command line would.
    pub fn parse_flags<'a>(flags: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let command = Self::augment_args(Command::new("membership").no_binary_name(true));
        Ok(Self::from_arg_matches(&command.try_get_matches_from(flags)?)?)
    }

    /// Returns the durations that are in effect.
    pub fn get_timing(&self) -> Timing {
        Timing {
            member_timeout: self.member_timeout.min(MAX_MEMBER_TIMEOUT),
            outage_limit: self.outage_limit,
        }
    }
}

/// Parses a duration such as `250ms` or `30 days`, but refuses the ambiguous unit `M`.
#[expect(clippy::disallowed_methods, reason = "this is the one caller")]
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(
        !text.contains('M'),
        "the unit `M` in {text:?} may mean minutes or months; write `m` or `months`"
    );
    Ok(duration)
}

fn parse_member_timeout(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(duration >= MIN_MEMBER_TIMEOUT, "expected at least {MIN_MEMBER_TIMEOUT:?}");
    Ok(duration)
}

fn parse_outage_limit(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(duration <= MAX_OUTAGE_LIMIT, "expected at most {MAX_OUTAGE_LIMIT:?}");
    Ok(duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn defaults_match_the_protocol_defaults() {
        let options = MembershipOptions::parse_flags(["--membership", "etcd://a:1, [::1]:2/"]).unwrap();
        assert_eq!(options.url, StoreUrl::Etcd(vec!["a:1".into(), "[::1]:2".into()]));
        assert_eq!(options.get_timing(), Timing::default());
    }

    #[test]
    fn member_timeout_is_lowered_to_its_maximum() {
        let options =
            MembershipOptions::parse_flags(["--membership=etcd://a:1", "--member-timeout=10m"]).unwrap();
        assert_eq!(options.get_timing().member_timeout, Duration::from_secs(6));
    }

    #[test]
    fn malformed_values_are_refused() {
        for url in ["a:1", "http://a:1", "embedded://a", "embedded://a:1,b:2", "etcd://a:1,", "etcd://:1"] {
            assert!(url.parse::<StoreUrl>().is_err(), "{url}");
        }
        assert!(parse_member_timeout("1ms").is_err());
        assert!(parse_outage_limit("2days").is_err());
    }
}
