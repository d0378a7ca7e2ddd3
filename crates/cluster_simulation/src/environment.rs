//! The clock, randomness and threads of a simulated node process, for the cluster layer and for the storage.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use http_body_util::{BodyExt, StreamBody};
use refquorum_cluster::environment::{
    BlockingPool, BodyConsumer, BodyProducer, Environment, Executor, TimerCallback, TimerWaker,
};
use refquorum_storage::{Corruption, StorageOptions, VirtualScheduler, set_virtual_scheduler, sleep_thread};
use refquorum_transport::body::box_body;
use refquorum_transport::{Body, BoxFuture};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::clocks::{read_clock, read_monotonic_clock, reset_clocks};
use crate::coroutine::{self, run_coroutine};
use crate::executor::{ProcessId, get_current_process, get_process_name, is_process_alive, spawn_task};
use crate::random::{choose_item, sample_duration, sample_number};

const DISK_BYTES: u64 = 1 << 40;

thread_local! {
    static MAX_DISK_LATENCY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static EXITING_PROCESSES: RefCell<BTreeSet<ProcessId>> = const { RefCell::new(BTreeSet::new()) };
    static USES_SHARED_DATA_FILE: Cell<bool> = const { Cell::new(false) };
}

/// Each method refers to the process of the running task.
pub struct SimulatedEnvironment;

/// Prepares this thread for a new schedule.
pub fn reset_environment(max_disk_latency: Duration) {
    set_virtual_scheduler(Some(Rc::new(SimulatedEnvironment)));
    MAX_DISK_LATENCY.set(max_disk_latency);
    reset_clocks();
    EXITING_PROCESSES.take();
}

/// Each storage that `action` opens keeps small repositories unpacked, in one data file of up to 1 MiB.
#[cfg(test)]
pub fn run_with_shared_data_file(action: impl FnOnce()) {
    USES_SHARED_DATA_FILE.set(true);
    action();
    USES_SHARED_DATA_FILE.set(false);
}

/// Returns whether the process has found its index damaged, after which a real one restarts.
pub fn is_process_exiting(process: ProcessId) -> bool {
    EXITING_PROCESSES.with_borrow(|processes| processes.contains(&process))
}

struct FailedBody;

impl io::Read for FailedBody {
    fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::ConnectionReset.into())
    }
}

impl Environment for SimulatedEnvironment {
    fn get_system_time(&self) -> SystemTime {
        read_clock(get_process_name(get_current_process()))
    }

    fn get_monotonic_time(&self) -> Instant {
        read_monotonic_clock(get_process_name(get_current_process()))
    }

    fn get_vm_generation(&self) -> u64 {
        0
    }

    fn exit_if_resumed(&self) {}

    fn generate_random(&self) -> u64 {
        sample_number()
    }

    fn spawn_task(&self, _executor: Executor, task: BoxFuture<'static, ()>) {
        spawn_task(get_current_process(), task);
    }

    #[cfg(test)]
    fn get_founding_version(&self) -> refquorum_types::ClusterVersion {
        crate::sequences::upgrade::FOUNDING_VERSION.get()
    }

    fn spawn_blocking(&self, _pool: BlockingPool, task: Box<dyn FnOnce() + Send>) {
        self.spawn_coroutine(task);
    }

    fn start_timer(&self, mut callback: TimerCallback) -> io::Result<TimerWaker> {
        let signal = Arc::new(Notify::new());
        let waker_signal = signal.clone();
        spawn_task(get_current_process(), async move {
            loop {
                match callback() {
                    Some(deadline) => _ = timeout_at(deadline, signal.notified()).await,
                    None => signal.notified().await,
                }
            }
        });
        Ok(Box::new(move || waker_signal.notify_one()))
    }

    fn produce_body(&self, producer: BodyProducer) -> Body {
        let (sender, receiver) = oneshot::channel();
        self.spawn_coroutine(Box::new(|| {
            let mut content = Vec::new();
            if producer(&mut content) {
                _ = sender.send(hyper::body::Frame::data(Bytes::from(content)));
            }
        }));
        box_body(StreamBody::new(stream::once(receiver.boxed())))
    }

    fn consume_body(&self, body: Body, consumer: BodyConsumer) {
        spawn_task(get_current_process(), async {
            let content = body.collect().await.map(|content| content.to_bytes());
            let consume_content = || match content {
                Ok(content) => consumer(&mut &content[..]),
                Err(_) => consumer(&mut io::BufReader::new(FailedBody)),
            };
            run_coroutine(consume_content).await
        });
    }
}

impl VirtualScheduler for SimulatedEnvironment {
    /// Small files make images cheap, and checkpoints, recycled segments and compactions frequent.
    fn adjust_options(&self, mut options: StorageOptions) -> StorageOptions {
        let uses_shared_file = USES_SHARED_DATA_FILE.get();
        options.packing.min_size.object_count =
            if uses_shared_file { 4096 } else { choose_item(&[1, 8, 4096]) };
        options.packing.max_size.object_count =
            options.packing.min_size.object_count * choose_item(&[4, 128]);
        options.packing.delay = Duration::from_secs(choose_item(&[0, 5]));
        let (process, on_corruption) = (get_current_process(), options.on_corruption.clone());
        StorageOptions {
            segment_bytes: 64 << 10,
            checkpoint_bytes: choose_item(&[8 << 10, 32 << 10]),
            data_file_bytes: if uses_shared_file { 1 << 20 } else { choose_item(&[2 << 10, 1 << 20]) },
            deletion_batch_length: choose_item(&[1, 8, 2048]),
            entry_cache_bytes: 16 << 10,
            measure_space: Arc::new(|_| Ok((DISK_BYTES, DISK_BYTES))),
            on_corruption: Arc::new(move |corruption| match corruption {
                Corruption::Index { .. } => _ = EXITING_PROCESSES.with_borrow_mut(|set| set.insert(process)),
                corruption => on_corruption(corruption),
            }),
            on_fatal_error: Arc::new(move |error| {
                assert!(is_process_exiting(process), "the storage has failed: {error}")
            }),
            ..options
        }
    }

    fn spawn_coroutine(&self, run: Box<dyn FnOnce()>) {
        spawn_task(get_current_process(), run_coroutine(run));
    }

    fn get_waker(&self) -> std::task::Waker {
        coroutine::get_waker()
    }

    fn suspend_coroutine(&self, deadline: Option<Instant>) -> bool {
        let can_suspend = is_process_alive(get_current_process()) && !std::thread::panicking();
        if can_suspend {
            coroutine::suspend_coroutine(deadline);
        }
        can_suspend
    }

    fn wait_for_disk(&self) {
        sleep_thread(sample_duration(MAX_DISK_LATENCY.get()));
    }

    fn get_system_time(&self) -> SystemTime {
        Environment::get_system_time(self)
    }

    fn generate_random(&self) -> u64 {
        sample_number()
    }
}
