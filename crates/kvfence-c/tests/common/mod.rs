//! Compiles and runs programs that use the library.

use std::path::PathBuf;
use std::process::Command;

pub const CRATE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

/// Returns the directory of this test's executable, in which Cargo has built the libraries.
pub fn get_library_directory() -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().to_owned()
}

pub fn create_compiler(program: &str, standard: &str) -> Command {
    let mut command = Command::new(program);
    command.current_dir(CRATE_DIRECTORY).arg(format!("-std={standard}"));
    command.args(["-Iinclude", "-Wall", "-Wextra", "-Werror", "-pedantic"]);
    command
}

/// Returns the standard output.
pub fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(
        output.status.success(),
        "{command:?}: {}\n{}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}
