//! The environment of a node process.
#![allow(clippy::disallowed_methods)]

use std::io;
use std::time::SystemTime;

use refquorum_storage::{ThreadPriority, set_thread_priority};
use refquorum_transport::body::create_channel_body;
use refquorum_transport::{Body, BoxFuture};
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::keepalive::{KeepaliveReader, add_keepalives};
use super::{
    BackgroundRuntime, BlockingPool, BodyConsumer, BodyProducer, Environment, Executor, TimerCallback,
    TimerWaker, VmGeneration,
};

const WORKERS_PER_FRAME_THREAD: usize = 3;

pub(crate) struct SystemEnvironment {
    worker_runtime: Handle,
    pub frame_runtime: BackgroundRuntime,
    blocking_runtime: BackgroundRuntime,
    /// Its threads wait for peers, so that a slow peer takes none from the clients.
    transfer_runtime: BackgroundRuntime,
    pub vm_generation: Option<VmGeneration>,
}

impl SystemEnvironment {
    /// The current runtime, which has `worker_count` threads, provides the workers.
    pub fn start_threads(worker_count: usize) -> io::Result<Self> {
        Ok(Self {
            worker_runtime: Handle::current(),
            frame_runtime: BackgroundRuntime::new_for_frames(
                if refquorum_types::trace::has_experiment('f') { 1 } else { worker_count.div_ceil(WORKERS_PER_FRAME_THREAD) },
            )?,
            blocking_runtime: BackgroundRuntime::new_for_blocking()?,
            transfer_runtime: BackgroundRuntime::new_for_blocking()?,
            vm_generation: None,
        })
    }

    fn spawn_on_pool(&self, pool: &BackgroundRuntime, task: impl FnOnce() + Send + 'static) {
        let worker_runtime = self.worker_runtime.clone();
        pool.spawn_blocking(move || {
            let _context = worker_runtime.enter();
            task()
        });
    }
}

impl Environment for SystemEnvironment {
    fn get_system_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn get_vm_generation(&self) -> u64 {
        self.vm_generation.as_ref().map_or(0, |generation| generation.start_value)
    }

    fn exit_if_resumed(&self) {
        if self.vm_generation.as_ref().is_some_and(VmGeneration::has_changed) {
            tracing::error!(
                "the virtual machine has resumed from a snapshot; the next start merges from the peers"
            );
            std::process::exit(1);
        }
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn_task(&self, executor: Executor, task: BoxFuture<'static, ()>) {
        match executor {
            Executor::Workers => self.worker_runtime.spawn(task),
            Executor::Frames => self.frame_runtime.spawn(task),
        };
    }

    fn spawn_blocking(&self, pool: BlockingPool, task: Box<dyn FnOnce() + Send>) {
        match pool {
            BlockingPool::NormalPriority => drop(self.worker_runtime.spawn_blocking(task)),
            BlockingPool::LowPriority => self.spawn_on_pool(&self.blocking_runtime, task),
        }
    }

    /// Barriers need deadlines finer than the runtime's 1 ms, so a timer has its own thread.
    fn start_timer(&self, mut callback: TimerCallback) -> io::Result<TimerWaker> {
        let run_timer = move || {
            set_thread_priority(ThreadPriority::High);
            loop {
                match callback() {
                    Some(deadline) => std::thread::park_timeout(deadline - Instant::now()),
                    None => std::thread::park(),
                }
            }
        };
        let thread = std::thread::Builder::new().name("timers".into()).spawn(run_timer)?.thread().clone();
        Ok(Box::new(move || thread.unpark()))
    }

    fn produce_body(&self, producer: BodyProducer) -> Body {
        let (mut writer, body) = create_channel_body();
        // The end of the body fails only if its receiver is gone.
        let write_body = move || _ = producer(&mut writer) && writer.finish().is_ok();
        self.spawn_on_pool(&self.transfer_runtime, write_body);
        add_keepalives(body)
    }

    fn consume_body(&self, body: Body, consumer: BodyConsumer) {
        self.spawn_on_pool(&self.transfer_runtime, move || consumer(&mut KeepaliveReader::new(body)));
    }
}
