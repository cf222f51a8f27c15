//! A panic in an essential task ends the process.

use std::process::Command;

use moefed_platform::process::spawn_essential;

const CHILD_VARIABLE: &str = "MOEFED_TEST_CHILD";

#[tokio::test]
async fn panic_in_an_essential_task_stops_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        spawn_essential(async { panic!("injected panic") });
        // The runtime has one thread, so the task runs here.
        return tokio::task::yield_now().await;
    }
    let output = Command::new(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
}
