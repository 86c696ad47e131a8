//! Flags and the configuration file.

use bytesize::ByteSize;
use clap::{Args, Command, FromArgMatches};
use kvfence_node::{NodeConfig, apply_config_file, run_node, watch_config_file};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

const REQUIRED_KEYS: &str =
    "name = 'cache-0'\r\nmemory = '4 mib'\r\nmembership = 'embedded://127.0.0.1:1'\r\n";

fn parse_config(file_text: &str, flags: &[&str]) -> anyhow::Result<NodeConfig> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, file_text)?;
    let arguments = [&["kvfence", "node", "--config", file.path().to_str().unwrap()], flags].concat();
    let command = Command::new("kvfence").subcommand(NodeConfig::augment_args(Command::new("node")));
    let matches = apply_config_file(command, "node", &arguments)?.try_get_matches_from(&arguments)?;
    Ok(NodeConfig::from_arg_matches(matches.subcommand_matches("node").unwrap())?)
}

#[test]
fn the_file_supplies_values_and_flags_override_it() {
    let text = format!(
        "\u{feff}{REQUIRED_KEYS}weight = 3\nmax-connections = 9\n[tenant_quota]\nacme = '1GiB'\n'a=b' = 4096"
    );
    let config = parse_config(&text, &["--weight", "5"]).unwrap();
    assert_eq!((&*config.name, config.memory), ("cache-0", ByteSize::mib(4)));
    assert_eq!((config.weight, config.max_connections), (5, 9));
    assert_eq!(
        config.policies.tenant_quota,
        [("a=b".into(), ByteSize(4096)), ("acme".into(), ByteSize::gib(1))]
    );
}

#[test]
fn start_does_not_refuse_a_nonblocking_writer_of_the_file() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, REQUIRED_KEYS).unwrap();
    let config = NodeConfig { config: Some(path.to_path_buf()), ..parse_config(REQUIRED_KEYS, &[]).unwrap() };
    let (parsed_config, writer_path) = (config.clone(), path.to_path_buf());
    // The callback runs while the start reads the file.
    let open_writer = move |_: &std::path::Path| {
        let result = rustix::fs::open(&writer_path, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty());
        assert_ne!(result.err(), Some(Errno::AGAIN), "the start refuses a writer");
        Ok(parsed_config.clone())
    };
    watch_config_file(&config, open_writer).unwrap();
}

#[test]
fn markers_of_format_2_must_be_the_first_and_the_last_key() {
    let text =
        format!("\u{feff}\r\n format=2 # x\r\n# cache-0\r\n{REQUIRED_KEYS}\t[ end ] # y\r\n\r\n# z\r\n");
    assert_eq!(parse_config(&text, &[]).unwrap().memory, ByteSize::mib(4));
    for (text, expected_cause) in [
        ("\n", "it is empty"),
        ("# No limit.\nformat = 2\n[end]", "in the first line"),
        ("format = 2\nweight = 2\n", "has no `[end]`"),
        ("format = 3\n[end]", "expected `format = 2`"),
        ("weight = 2\n[end]", "expected `format = 2`"),
        ("weight = 2\nformat = 2\n[end]", "before all other keys"),
        ("format = 2\n[end]\nweight = 2", "in the last line"),
        ("format = 2\n[end]\n[tenant_quota]\nend = 4096", "in the last line"),
    ] {
        let error = parse_config(text, &[]).unwrap_err();
        assert!(format!("{error:#}").contains(expected_cause), "{text}: {error:#}");
    }
}

#[test]
fn a_named_tenant_has_its_own_maximum_age() {
    let text = format!("{REQUIRED_KEYS}default_tenant_max_age = '1h'\n[tenant_max_age]\nacme = '30 days'");
    let max_ages = parse_config(&text, &[]).unwrap().policies.collect_policies().unwrap().max_ages;
    assert_eq!(
        ["acme", "other"].map(|tenant| max_ages.get_limit(tenant).unwrap().as_secs()),
        [30 * 86_400, 3600]
    );
}

#[test]
fn every_tenant_name_can_have_a_limit_in_either_spelling_of_the_table() {
    let text = format!(
        "{REQUIRED_KEYS}[tenant_max_age]\n'literal:*' = '1s'\n'literal:%20Acme%2C Inc' = '2s'\n\
         [tenant-max-age]\n'ou=eng/team=a b' = '3s'\nlog = '4s'"
    );
    let max_ages = parse_config(&text, &[]).unwrap().policies.collect_policies().unwrap().max_ages;
    let seconds = ["*", " Acme, Inc", "ou=eng/team=a b", "log"]
        .map(|tenant| max_ages.get_limit(tenant).unwrap().as_secs());
    assert_eq!(seconds, [1, 2, 3, 4]);
}

#[test]
fn upgrade_step_keeps_the_limit_of_each_ambiguous_tenant_name() {
    let parse_quotas = |name: &str| {
        let config = parse_config(&format!("{REQUIRED_KEYS}[tenant_quota]\n{name:?} = 4096"), &[])?;
        config.policies.collect_policies().map(|policies| policies.quotas)
    };
    for (tenant, upgraded_name) in [
        ("team-*", "literal:team-*"),
        ("'acme'", "literal:'acme'"),
        ("[acme]", "literal:[acme]"),
        ("weight", "literal:weight"),
        (" acme ", "literal:%20acme%20"),
        ("org=42/team", "literal:org%3D42/team"),
        ("*%41", "literal:*%2541"),
    ] {
        let message = format!("{:#}", parse_quotas(tenant).unwrap_err());
        assert!(message.contains("`literal:`"), "{tenant:?}: {message}");
        assert_eq!(parse_quotas(upgraded_name).unwrap().get_limit(tenant), Some(4096), "{tenant:?}");
    }
    assert_eq!(parse_quotas("literal:literal:acme").unwrap().get_limit("literal:acme"), Some(4096));
}

#[test]
fn maximum_age_in_months_keeps_its_released_value() {
    let config = parse_config(&format!("{REQUIRED_KEYS}default_tenant_max_age = '30months'"), &[]).unwrap();
    assert_eq!(config.policies.default_tenant_max_age.unwrap().as_secs(), 78_900_480);
}

#[test]
fn a_link_rate_needs_an_unambiguous_unit() {
    let parse_rate =
        |text| parse_config(REQUIRED_KEYS, &["--link-rate", text]).map(|config| config.link_rate);
    for text in ["25Gbit/s", "25 gbit", "25Gbps", "3.125GB/s", "3125 MB"] {
        assert_eq!(parse_rate(text).unwrap(), Some(25e9 / 8.0), "{text}");
    }
    for text in ["25", "25Gb/s", "0Gbit/s", "fast"] {
        assert!(parse_rate(text).is_err(), "{text}");
    }
}

#[test]
fn an_error_in_the_file_names_its_cause() {
    for (line, expected_cause) in [
        ("memroy = '1GiB'", "unknown key \"memroy\""),
        ("config = 'other.toml'", "unknown key \"config\""),
        ("threads = 0", "--threads"),
        ("threads = [1, 2]", "expected one"),
        ("advertise = 'host'", "expected HOST:PORT"),
        ("tenant_max_age = { acme = 60 }", "time unit needed"),
        ("default_tenant_max_age = '0s'", "expected at least 1s"),
        ("default_tenant_max_age = '30M'", "minutes or months"),
        ("tenant_max_age = { acme = '1h 30 M' }", "minutes or months"),
        ("drain_timeout = '1M'", "minutes or months"),
        ("restart_timeout = '1M'", "minutes or months"),
        ("member_timeout = '1M'", "minutes or months"),
        ("tenant_max_age = 'acme=2s globex=2s'", "may be a list"),
        ("tenant_max_age = \"acme=2s\\nglobex=2s\"", "may be a list"),
        ("tenant_quota = 'acme=1MiB;globex=1MiB'", "may be a list"),
        ("tenant_max_age = { '*' = '2s' }", "may be a pattern"),
        ("tenant_max_age = { ' acme' = '2s' }", "outer white space"),
        ("[tenant_max_age]\ndefault_tenant_max_age = '2s'", "above the first table"),
        ("[tenant_quota]\nweight = 2", "above the first table"),
        ("run_length = 1\nrun-length = 2", "expected one"),
        ("run_length = 0", "--run-length"),
        ("weight = ", "line 4"),
    ] {
        let error = parse_config(&format!("{REQUIRED_KEYS}{line}"), &[]).unwrap_err();
        assert!(format!("{error:#}").contains(expected_cause), "{line}: {error:#}");
    }
}

#[tokio::test]
async fn a_node_that_cannot_start_names_the_cause() {
    let occupied = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let occupied_flag = format!("--admin-listen={}", occupied.local_addr().unwrap());
    for (flag, expected_cause) in [
        ("--memory=1PiB", "exceeds"),
        ("--memory=1MiB", "expected at least 2.0 MiB"),
        ("--admin-listen=0.0.0.0:0", "needs a cluster secret"),
        (&occupied_flag, "Address already in use"),
        ("--advertise=0.0.0.0:7401", "set --advertise"),
        ("--secret-file=/nonexistent", "cannot use secret file /nonexistent"),
        ("--tls-key-file=key.pem", "must be given together"),
        ("--tls-authority-file=ca.pem", "--tls-authority-file together"),
        ("--tenant-quota=acme=1MiB,acme=2MiB", "twice"),
        ("--tenant-max-age=acme=1h,acme=2h", "twice"),
    ] {
        let config = parse_config(REQUIRED_KEYS, &["--listen=127.0.0.1:0", flag]).unwrap();
        let error = run_node(config, |_| (), std::future::ready(())).await.unwrap_err();
        assert!(format!("{error:#}").contains(expected_cause), "{flag}: {error:#}");
    }
}
