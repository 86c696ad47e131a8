//! The header is current, and the ABI is the one that `abi.c` pins.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use common::{CRATE_DIRECTORY, create_compiler, expect_success, get_library_directory};
use kvfence_client::{Reason, Status};

fn format_constants(prefix: &str, names: &[&str]) -> String {
    let format_constant = |(name, number): (&&str, u32)| {
        format!("#define KVFENCE_{prefix}_{} {number}\n", name.trim_end_matches('\0').to_uppercase())
    };
    names.iter().zip(1..).map(format_constant).collect()
}

fn generate_header() -> String {
    let mut config = cbindgen::Config::from_file(format!("{CRATE_DIRECTORY}/cbindgen.toml")).unwrap();
    config.after_includes = Some(format!(
        "\n// What happened to a block. Later versions may add statuses.\n{}\n\
         // Why; see docs/reasons.md. Later versions may add reasons.\n{}",
        format_constants("STATUS", Status::C_NAMES),
        format_constants("REASON", Reason::C_NAMES).trim_end(),
    ));
    let builder =
        cbindgen::Builder::new().with_config(config).with_src(format!("{CRATE_DIRECTORY}/src/lib.rs"));
    let mut header = Vec::new();
    builder.generate().unwrap().write(&mut header);
    String::from_utf8(header).unwrap()
}

/// Returns the identifiers with `prefix` in the lines of a C source that are not comments.
fn list_identifiers<'a>(source: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let lines = source.lines().filter(|line| !line.trim_start().starts_with("//"));
    let words =
        lines.flat_map(|line| line.split(|character: char| !character.is_alphanumeric() && character != '_'));
    words.filter(|word| word.starts_with(prefix) && *word != "KVFENCE_H").collect()
}

#[test]
fn header_is_current() {
    let (path, expected) = (format!("{CRATE_DIRECTORY}/include/kvfence.h"), generate_header());
    if std::env::var_os("KVFENCE_UPDATE_HEADER").is_some() {
        fs::write(&path, &expected).unwrap();
    }
    assert!(
        fs::read_to_string(path).unwrap() == expected,
        "kvfence.h is outdated; run `KVFENCE_UPDATE_HEADER=1 cargo test -p kvfence-c --test abi`"
    );
}

#[test]
fn header_is_c99_and_has_the_pinned_abi() {
    expect_success(create_compiler("cc", "c99").args(["-fsyntax-only", "tests/abi.c"]));
    let header = generate_header();
    for prefix in ["KVFENCE_", "Kvfence", "kvfence_"] {
        let (actual, pinned) =
            (list_identifiers(&header, prefix), list_identifiers(include_str!("abi.c"), prefix));
        assert_eq!(Vec::from_iter(actual.difference(&pinned)), Vec::<&&str>::new(), "add these to abi.c");
    }
}

#[test]
fn library_exports_exactly_the_pinned_functions() {
    let library = get_library_directory().join("libkvfence_c.so");
    let symbols = expect_success(Command::new("nm").args(["-D", "--defined-only", "-j"]).arg(library));
    assert_eq!(BTreeSet::from_iter(symbols.lines()), list_identifiers(include_str!("abi.c"), "kvfence_"));
}
