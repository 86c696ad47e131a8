//! Turns a TOML file into default values of flags, so that one parser validates all three sources.
//!
//! A file of format 2 has `format = 2` in its first line and ends with `[end]`, and a blank file is refused. So no proper
//! prefix of such a file loads with other settings. A file without `format` can only be compared with its predecessor.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Command;
use kvfence_net::{Watched, read_text_file};
use toml::{Table, Value};

use crate::config::flags::NodeConfig;
use crate::config::policies::LITERAL_PREFIX;
use crate::state::store::{Policies, TenantLimits};

/// A running node applies the keys with these endings.
const RELOADABLE_FLAG_SUFFIXES: [&str; 3] = ["-quota", "-max-age", "revoked-tokens"];

/// A configuration file.
struct ConfigFile {
    text: String,
    /// Without `format` and `end`.
    table: Table,
    has_end_marker: bool,
}

impl ConfigFile {
    fn read(path: &Path) -> anyhow::Result<Self> {
        Self::parse(read_text_file(path)?)
    }

    fn parse(text: String) -> anyhow::Result<Self> {
        let mut table: Table = text.parse()?;
        ensure!(
            !text.trim().is_empty(),
            "it may be incomplete, because it is empty; a file without settings has the lines `format = 2` and `[end]`"
        );
        let (format, end) = (table.remove("format"), table.remove("end"));
        let has_end_marker = format.is_some() || end.is_some();
        if has_end_marker {
            let lines = || text.lines().map(str::trim).filter(|line| !line.is_empty());
            let has_key = |line: &str, key| line.parse::<Table>().is_ok_and(|table| table.contains_key(key));
            ensure!(
                format.is_some_and(|format| format == 2.into() || format == "2".into())
                    && lines().next().is_some_and(|line| has_key(line, "format")),
                "expected `format = 2` in the first line, before all other keys and comments"
            );
            ensure!(end.is_some(), "it is incomplete: it starts with `format = 2`, but has no `[end]`");
            ensure!(
                end == Some(Table::new().into())
                    && lines()
                        .rfind(|line| !line.starts_with('#'))
                        .is_some_and(|line| line.starts_with('[') && has_key(line, "end")),
                "expected `[end]` in the last line; move the keys that follow it"
            );
        }
        ensure!(
            has_end_marker || !table.keys().any(|key| key.replace('_', "-") == "revoked-tokens"),
            "a file with `revoked_tokens` must start with `format = 2` and end with `[end]`, so that a truncation cannot undo a revocation"
        );
        Ok(Self { text, table, has_end_marker })
    }

    /// Fails if this file, which changes the policies from `old` to `new`, may be incomplete.
    fn check_change(&self, old: &Policies, new: &Policies) -> anyhow::Result<()> {
        if !self.has_end_marker
            && let Some(evidence) = find_truncation(&self.text, old, new)
        {
            bail!(
                "it may be incomplete, because {evidence}; if it is complete, start it with `format = 2` and end it \
                 with `[end]`"
            );
        }
        Ok(())
    }
}

/// Returns policies that follow the configuration file of `config`, if it has one. `parse_config` reads the
/// flags and the environment again, with the file at the absolute path that it gets. A relative `--config` would
/// follow the working directory through a rename.
pub fn watch_config_file(
    config: &NodeConfig,
    parse_config: impl Fn(&Path) -> anyhow::Result<NodeConfig> + Send + Sync + 'static,
) -> anyhow::Result<Option<Watched<Policies>>> {
    // A pipe cannot be read again.
    let Some(path) = config.config.as_deref().filter(|path| path.is_file()) else { return Ok(None) };
    let initial_table = ConfigFile::read(path).with_context(|| describe_unusable_file(path))?.table;
    let load = move |path: &Path, previous: Option<&Policies>| {
        let (policies, file) = (parse_config(path)?.policies.collect_policies()?, ConfigFile::read(path)?);
        previous.map_or(Ok(()), |previous| file.check_change(previous, &policies))?;
        let keys = list_restart_keys(&initial_table, &file.table);
        if !keys.is_empty() {
            tracing::warn!(?keys, "these changed keys of the configuration file need a restart");
        }
        anyhow::Ok(policies)
    };
    let describe_error = |path: &Path, error| io::Error::other(format!("{}: {error:#}", path.display()));
    let watched = Watched::load(&[path], move |paths, previous| {
        load(&paths[0], previous).map_err(|error| describe_error(&paths[0], error))
    });
    Ok(Some(watched?))
}

/// Returns a change from `old` to `new` that a missing end of `text` would explain.
fn find_truncation(text: &str, old: &Policies, new: &Policies) -> Option<String> {
    let has_open_number =
        format!("{text}1").parse::<Table>().is_ok_and(|table| text.parse().ok() != Some(table));
    // The missing end may have had exceptions from the new default.
    let is_raised = old.max_ages.default.zip(new.max_ages.default).is_some_and(|(old, new)| old < new);
    find_removed_limit("maximum age", &old.max_ages, &new.max_ages)
        .or_else(|| find_removed_limit("quota", &old.quotas, &new.quotas))
        .or_else(|| find_removed_limit("disk quota", &old.disk_quotas, &new.disk_quotas))
        .or_else(|| {
            old.revoked_tokens
                .difference(&new.revoked_tokens)
                .next()
                .map(|id| format!("it no longer revokes token {id}"))
        })
        .or_else(|| is_raised.then(|| "it raises the default maximum age".to_owned()))
        .or_else(|| has_open_number.then(|| "it ends in a number without a line end".to_owned()))
}

fn find_removed_limit<T>(name: &str, old: &TenantLimits<T>, new: &TenantLimits<T>) -> Option<String> {
    if old.default.is_some() && new.default.is_none() {
        return Some(format!("it removes the default {name}"));
    }
    let tenant = old.tenants.keys().find(|&tenant| !new.tenants.contains_key(tenant))?;
    Some(format!("it removes the {name} of tenant {tenant:?}"))
}

fn list_restart_keys<'a>(old: &'a Table, new: &'a Table) -> BTreeSet<&'a String> {
    let is_reloadable =
        |key: &str| RELOADABLE_FLAG_SUFFIXES.iter().any(|suffix| key.replace('_', "-").ends_with(suffix));
    old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key) && !is_reloadable(key)).collect()
}

/// Returns `command` with the defaults from the file that `arguments` or the environment give as
/// `--config` of `subcommand_name`. Without such a file, `command` is unchanged.
pub fn apply_config_file(
    command: Command,
    subcommand_name: &str,
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
) -> anyhow::Result<Command> {
    match find_config_path(&command, subcommand_name, arguments)? {
        Some(path) => apply_config_path(command, subcommand_name, &path),
        None => Ok(command),
    }
}

/// Returns `command` with the defaults of `subcommand_name` from the file at `path`.
pub fn apply_config_path(command: Command, subcommand_name: &str, path: &Path) -> anyhow::Result<Command> {
    let Some(subcommand) = command.find_subcommand(subcommand_name) else { return Ok(command) };
    let subcommand = set_defaults(subcommand.clone(), path).with_context(|| describe_unusable_file(path))?;
    Ok(command.mut_subcommand(subcommand_name, |_| subcommand))
}

fn describe_unusable_file(path: &Path) -> String {
    format!("cannot use configuration file {}", path.display())
}

fn find_config_path(
    command: &Command,
    subcommand_name: &str,
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
) -> anyhow::Result<Option<PathBuf>> {
    // Required flags may be missing until the file is read. The caller's parse reports all errors.
    let matches = command.clone().ignore_errors(true).try_get_matches_from(arguments).ok();
    let matches = matches.as_ref().and_then(|matches| matches.subcommand_matches(subcommand_name));
    let paths = matches.and_then(|matches| matches.get_many::<PathBuf>("config"));
    let paths: BTreeSet<_> = paths.into_iter().flatten().collect();
    ensure!(paths.len() <= 1, "--config names the files {paths:?}; expected one");
    Ok(paths.into_iter().next().cloned())
}

fn set_defaults(mut command: Command, path: &Path) -> anyhow::Result<Command> {
    // A key may occur once with hyphens and once with underscores.
    let mut defaults = BTreeMap::<clap::Id, Vec<String>>::new();
    for (key, value) in ConfigFile::read(path)?.table {
        let Some(argument) = find_argument(&command, &key) else {
            bail!("unknown key {key:?}; the keys are the flags of `{}`", command.get_name());
        };
        let values = defaults.entry(argument.get_id().clone()).or_default();
        values.extend(match value {
            Value::Table(table) => {
                table.iter().map(|(name, value)| format_entry(&command, &key, name, value)).collect()
            }
            Value::Array(array) => array.iter().map(|value| format_scalar(&key, value)).collect(),
            value => format_scalar(&key, &value).map(|text| vec![text]),
        }?);
        if values.len() != 1 && !matches!(argument.get_action(), clap::ArgAction::Append) {
            bail!("key {key:?} has {} values; expected one", values.len());
        }
    }
    for (id, values) in defaults {
        command = command.mut_arg(id, |argument| argument.required(false).default_values(values));
    }
    Ok(command)
}

fn find_argument<'a>(command: &'a Command, key: &str) -> Option<&'a clap::Arg> {
    let flag = key.replace('_', "-");
    command.get_arguments().find(|argument| argument.get_long() == Some(&flag) && flag != "config")
}

/// Returns the entry `name` of the table `key` in the form of a flag's value.
fn format_entry(command: &Command, key: &str, name: &str, value: &Value) -> anyhow::Result<String> {
    // A tenant may be called `log` or `name`. Only a number is both a limit and the value of such a setting.
    let may_be_setting = name.contains(['_', '-']) || value.is_integer();
    ensure!(
        !may_be_setting || find_argument(command, name).is_none(),
        "the setting {name:?} is in the table {key:?}; move it above the first table, or write `{LITERAL_PREFIX}` before a tenant of this name"
    );
    ensure!(
        name.trim() == name && !name.contains(','),
        "tenant {name:?} of {key:?} has a comma or outer white space; write `{LITERAL_PREFIX}` before exactly this name, and percent-encode those characters"
    );
    Ok(format!("{name}={}", format_scalar(key, value)?))
}

fn format_scalar(key: &str, value: &Value) -> anyhow::Result<String> {
    match value {
        Value::String(text) => Ok(text.clone()),
        Value::Array(_) | Value::Table(_) => bail!("key {key:?} has a nested {}", value.type_str()),
        value => Ok(value.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;
    use crate::PolicyOptions;

    fn parse_policies(text: &str) -> anyhow::Result<Policies> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        let command = set_defaults(PolicyOptions::augment_args(Command::new("node")), file.path())?;
        PolicyOptions::from_arg_matches(&command.try_get_matches_from(["node"])?)?.collect_policies()
    }

    #[test]
    fn no_part_of_a_file_without_an_end_marker_removes_or_shortens_a_limit() {
        let text = "default_tenant_max_age = '1h'\n[tenant_max_age]\nacme = '10s'\nglobex = '20s'\n\
                    [tenant_quota]\nacme = 1048576 # One MiB";
        let old = parse_policies(text).unwrap();
        assert_eq!(find_truncation(text, &old, &old), None);
        for part in (0..text.len()).map(|length| &text[..length]) {
            let new = parse_policies(part).ok().filter(|new| find_truncation(part, &old, new).is_none());
            assert!(new.is_none_or(|new| new == old), "{part:?}");
        }
        for (text, is_accepted) in [(text.replace("1h", "2h"), false), (text.replace("10s", "2h"), true)] {
            assert_eq!(find_truncation(&text, &old, &parse_policies(&text).unwrap()).is_none(), is_accepted);
        }
    }

    const SETTINGS: &str = "default_tenant_max_age = '7d'\n[tenant_max_age]\nacme = '24h'\n";

    fn add_markers(settings: &str) -> String {
        format!("\nformat = 2\n# The limits of every node\n{settings}[end]")
    }

    fn reload_policies(old_text: &str, new_text: &str) -> anyhow::Result<()> {
        let file = ConfigFile::parse(new_text.to_owned())?;
        file.check_change(&parse_policies(old_text).unwrap(), &parse_policies(new_text)?)
    }

    #[test]
    fn no_part_of_a_file_of_format_2_loads() {
        let text = add_markers(SETTINGS);
        assert_eq!(parse_policies(&text).unwrap(), parse_policies(SETTINGS).unwrap());
        for part in (0..text.len()).map(|length| &text[..length]) {
            assert!(parse_policies(part).is_err(), "{part:?}");
        }
    }

    #[test]
    fn file_of_an_earlier_release_may_have_only_comments() {
        assert_eq!(parse_policies("# No limit.\n").unwrap(), Policies::default());
    }

    #[test]
    fn only_a_file_of_format_2_adds_or_removes_a_revocation() {
        let settings = "revoked_tokens = ['0123456789abcdef', ' 0123456789ABCDEF', 'fedcba9876543210']\n";
        let text = add_markers(settings);
        assert_eq!(parse_policies(&text).unwrap().revoked_tokens.len(), 2);
        assert!(parse_policies(settings).unwrap_err().to_string().contains("must start with `format = 2`"));
        assert!(reload_policies(&text, SETTINGS).unwrap_err().to_string().contains("no longer revokes"));
        reload_policies(&text, &add_markers("revoked_tokens = []\n")).unwrap();
    }

    #[test]
    fn file_of_format_2_can_remove_every_limit() {
        reload_policies(SETTINGS, &add_markers("")).unwrap();
    }

    #[test]
    #[should_panic(expected = "the truncated file is accepted")]
    fn file_without_an_end_marker_that_is_truncated_before_a_new_limit_is_refused() {
        let complete_text = format!("{SETTINGS}globex = '1h'\n");
        let result = reload_policies(SETTINGS, complete_text.split("globex").next().unwrap());
        assert!(result.is_err(), "the truncated file is accepted");
    }

    #[test]
    #[should_panic(expected = "the complete file is refused")]
    fn file_without_an_end_marker_can_remove_a_limit() {
        reload_policies(SETTINGS, "default_tenant_max_age = '7d'\n").expect("the complete file is refused");
    }
}
