//! Turns a TOML file into default values of flags, so that one parser validates all three sources.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::Command;
use kvfence_net::{Watched, read_text_file};
use toml::{Table, Value};

use crate::config::NodeConfig;
use crate::store::Policies;

/// A running node applies the keys with these endings.
const RELOADABLE_FLAG_SUFFIXES: [&str; 2] = ["-quota", "-max-age"];

/// Returns policies that follow the configuration file of `config`, if it has one. `parse_config` reads the
/// flags, the environment and the file again.
pub fn watch_config_file(
    config: &NodeConfig,
    parse_config: impl Fn() -> anyhow::Result<NodeConfig> + Send + Sync + 'static,
) -> anyhow::Result<Option<Watched<Policies>>> {
    // A pipe cannot be read again.
    let Some(path) = config.config.as_deref().filter(|path| path.is_file()) else { return Ok(None) };
    let initial_table = read_table(path)?;
    let load = move |path: &Path| {
        let (policies, table) = (parse_config()?.policies.collect_policies()?, read_table(path)?);
        let keys = list_restart_keys(&initial_table, &table);
        if !keys.is_empty() {
            tracing::warn!(?keys, "these changed keys of the configuration file need a restart");
        }
        anyhow::Ok(policies)
    };
    let describe_error = |path: &Path, error| io::Error::other(format!("{}: {error:#}", path.display()));
    let watched = Watched::load(&[path], move |paths| {
        load(&paths[0]).map_err(|error| describe_error(&paths[0], error))
    });
    Ok(Some(watched?))
}

fn list_restart_keys<'a>(old: &'a Table, new: &'a Table) -> BTreeSet<&'a String> {
    let is_reloadable =
        |key: &str| RELOADABLE_FLAG_SUFFIXES.iter().any(|suffix| key.replace('_', "-").ends_with(suffix));
    old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key) && !is_reloadable(key)).collect()
}

fn read_table(path: &Path) -> anyhow::Result<Table> {
    Ok(read_text_file(path)?.parse()?)
}

/// Returns `command` with the defaults from the file that `arguments` or the environment give as
/// `--config` of `subcommand_name`. Without such a file, `command` is unchanged.
pub fn apply_config_file(
    command: Command,
    subcommand_name: &str,
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
) -> anyhow::Result<Command> {
    // Required flags may be missing until the file is read. The caller's parse reports all errors.
    let matches = command.clone().ignore_errors(true).try_get_matches_from(arguments).ok();
    let matches = matches.as_ref().and_then(|matches| matches.subcommand_matches(subcommand_name));
    let (Some(path), Some(subcommand)) = (
        matches.and_then(|matches| matches.get_one::<PathBuf>("config")),
        command.find_subcommand(subcommand_name),
    ) else {
        return Ok(command);
    };
    let subcommand = set_defaults(subcommand.clone(), path)
        .with_context(|| format!("cannot use configuration file {}", path.display()))?;
    Ok(command.mut_subcommand(subcommand_name, |_| subcommand))
}

fn set_defaults(mut command: Command, path: &Path) -> anyhow::Result<Command> {
    for (key, value) in read_table(path)? {
        let flag = key.replace('_', "-");
        let argument = command.get_arguments().find(|argument| argument.get_long() == Some(&flag));
        let Some(argument) = argument.filter(|_| flag != "config") else {
            bail!("unknown key {key:?}; the keys are the flags of `{}`", command.get_name());
        };
        let values = match value {
            Value::Table(table) => table
                .iter()
                .map(|(name, value)| Ok(format!("{name}={}", format_scalar(&key, value)?)))
                .collect(),
            Value::Array(array) => array.iter().map(|value| format_scalar(&key, value)).collect(),
            value => format_scalar(&key, &value).map(|text| vec![text]),
        }?;
        if values.len() != 1 && !matches!(argument.get_action(), clap::ArgAction::Append) {
            bail!("key {key:?} has {} values; expected one", values.len());
        }
        let id = argument.get_id().clone();
        command = command.mut_arg(id, |argument| argument.required(false).default_values(values));
    }
    Ok(command)
}

fn format_scalar(key: &str, value: &Value) -> anyhow::Result<String> {
    match value {
        Value::String(text) => Ok(text.clone()),
        Value::Array(_) | Value::Table(_) => bail!("key {key:?} has a nested {}", value.type_str()),
        value => Ok(value.to_string()),
    }
}
