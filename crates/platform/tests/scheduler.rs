//! Tasks move between the main thread and the pool. A process has one scheduler, so this file has one test.

use std::sync::mpsc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use futures::FutureExt;
use moefed_platform::process::spawn;
use moefed_platform::run_with_scheduler;
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

const STEP: Duration = Duration::from_millis(10);
/// Only ends a test that has failed.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Keeps the thread busy until the calling task is on another one.
async fn move_to_pool(main_thread: ThreadId) {
    while thread::current().id() == main_thread {
        thread::sleep(STEP);
        yield_now().await;
    }
}

async fn move_to_main_thread(main_thread: ThreadId) {
    while thread::current().id() != main_thread {
        sleep(STEP).await;
    }
}

async fn check_moves_in_both_directions(main_thread: ThreadId) {
    let task = spawn(async move {
        let mut move_count = 0;
        for _ in 0..3 {
            move_to_pool(main_thread).await;
            move_to_main_thread(main_thread).await;
            move_count += 2;
        }
        move_count
    });
    assert_eq!(task.await.unwrap(), 6);
}

async fn check_abort_of_moved_task(main_thread: ThreadId) {
    let ((moved_sender, moved), (drop_sender, dropped)) = (oneshot::channel(), oneshot::channel::<()>());
    let task = spawn(async move {
        let _drop_sender = drop_sender;
        move_to_pool(main_thread).await;
        moved_sender.send(()).unwrap();
        std::future::pending::<()>().await;
    });
    moved.await.unwrap();
    task.abort();
    assert!(dropped.await.is_err());
}

async fn check_panic_of_moved_task(main_thread: ThreadId) {
    let task = spawn(async move {
        move_to_pool(main_thread).await;
        panic!("planted");
    });
    assert_eq!(task.await.unwrap_err().into_panic().downcast_ref(), Some(&"planted"));
}

/// Leaves a task running on the pool. Once `resumed` receives, it polls a timer of the main thread and reports to `polled`.
async fn start_task_that_outlives_the_run(
    main_thread: ThreadId,
    resumed: mpsc::Receiver<()>,
    polled: mpsc::Sender<()>,
) {
    let (moved_sender, moved) = oneshot::channel();
    spawn(async move {
        let timer = sleep(TEST_TIMEOUT);
        move_to_pool(main_thread).await;
        moved_sender.send(()).unwrap();
        resumed.recv().unwrap();
        timer.now_or_never();
        polled.send(()).unwrap();
    });
    moved.await.unwrap();
}

#[test]
fn tasks_follow_the_load_and_keep_their_results_aborts_and_panics() {
    let main_thread = thread::current().id();
    // Each task starts on the main thread, so that it has moved by the time of its abort or panic.
    let wait_until_idle = || spawn(move_to_main_thread(main_thread));
    let ((resume_sender, resumed), (polled_sender, polled)) = (mpsc::channel(), mpsc::channel());
    let checks = async {
        check_moves_in_both_directions(main_thread).await;
        wait_until_idle().await.unwrap();
        check_abort_of_moved_task(main_thread).await;
        wait_until_idle().await.unwrap();
        check_panic_of_moved_task(main_thread).await;
        wait_until_idle().await.unwrap();
        start_task_that_outlives_the_run(main_thread, resumed, polled_sender).await;
    };
    run_with_scheduler(async { timeout(TEST_TIMEOUT, checks).await }).unwrap().unwrap();
    resume_sender.send(()).unwrap();
    polled.recv().expect("a task on the pool panicked after the run had ended");
}
