//! A panic that the client would contain aborts a test.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use kvfence_client::Runtime;
use kvfence_net::WorkerPool;

#[tokio::test]
async fn panic_of_a_task_aborts_the_test_process() -> io::Result<()> {
    if std::env::var_os("PANICS_IN_TASK").is_some() {
        let (_runtime, workers) = (Runtime::new(Some(1))?, WorkerPool::new("kvfence-io", 1)?);
        _ = workers.spawn(async { panic!("injected by the test") }).await;
        return Ok(());
    }
    let output = Command::new("sh")
        .args(["-c", "ulimit -c 0; exec \"$0\""])
        .arg(std::env::current_exe()?)
        .envs([("PANICS_IN_TASK", "1"), ("KVFENCE_ABORT_ON_PANIC", "1")])
        .output()?;
    assert_eq!(output.status.signal(), Some(rustix::process::Signal::ABORT.as_raw()), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("injected by the test"), "{output:?}");
    Ok(())
}
