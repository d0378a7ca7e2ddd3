//! The environment of a node process.
#![allow(clippy::disallowed_methods)]

use std::io;
use std::time::SystemTime;

use refquorum_transport::body::{BodyReader, create_channel_body};
use refquorum_transport::{Body, BoxFuture};
use tokio::runtime::Handle;

use super::event_loop::{EventLoop, start_timer};
use super::{
    BackgroundRuntime, BlockingPool, BodyConsumer, BodyProducer, Environment, Executor, LoopKind,
    TimerCallback, TimerSetter,
};

/// With three kinds, the event loops have half as many threads as the workers.
const WORKERS_PER_PEER_LOOP: usize = 6;

pub(crate) struct SystemEnvironment {
    worker_runtime: Handle,
    /// By [`LoopKind`].
    event_loops: [Vec<EventLoop>; 3],
    blocking_runtime: BackgroundRuntime,
}

impl SystemEnvironment {
    /// The current runtime, which has `worker_count` threads, provides the workers.
    pub fn start_threads(worker_count: usize) -> io::Result<Self> {
        let start_loops = |thread_name| {
            let indexes = 0..worker_count.div_ceil(WORKERS_PER_PEER_LOOP);
            indexes.map(|_| EventLoop::start_thread(thread_name)).collect::<io::Result<_>>()
        };
        Ok(Self {
            worker_runtime: Handle::current(),
            event_loops: [start_loops("peers")?, start_loops("replicas")?, start_loops("outputs")?],
            blocking_runtime: BackgroundRuntime::new_for_blocking()?,
        })
    }

    pub fn list_peer_runtimes(&self) -> Vec<Handle> {
        self.event_loops[LoopKind::Peers as usize]
            .iter()
            .map(|event_loop| event_loop.runtime.clone())
            .collect()
    }

    fn get_runtime(&self, executor: Executor) -> &Handle {
        match executor {
            Executor::Workers => &self.worker_runtime,
            Executor::EventLoop(kind, index) => &self.event_loops[kind as usize][index].runtime,
        }
    }
}

impl Environment for SystemEnvironment {
    fn get_system_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn get_loop_count(&self) -> usize {
        self.event_loops[0].len()
    }

    fn spawn_task(&self, executor: Executor, task: BoxFuture<'static, ()>) {
        self.get_runtime(executor).spawn(task);
    }

    fn spawn_blocking(&self, pool: BlockingPool, task: Box<dyn FnOnce() + Send>) {
        let worker_runtime = self.worker_runtime.clone();
        match pool {
            BlockingPool::NormalPriority => worker_runtime.spawn_blocking(task),
            BlockingPool::LowPriority => self.blocking_runtime.spawn_blocking(move || {
                let _context = worker_runtime.enter();
                task()
            }),
        };
    }

    fn start_timer(&self, executor: Executor, callback: TimerCallback) -> io::Result<TimerSetter> {
        start_timer(self.get_runtime(executor), callback)
    }

    fn produce_body(&self, producer: BodyProducer) -> Body {
        let (mut writer, body) = create_channel_body();
        // The end of the body fails only if its receiver is gone.
        let write_body = move || _ = producer(&mut writer) && writer.finish().is_ok();
        self.spawn_blocking(BlockingPool::LowPriority, Box::new(write_body));
        body
    }

    fn consume_body(&self, body: Body, consumer: BodyConsumer) {
        self.spawn_blocking(
            BlockingPool::LowPriority,
            Box::new(move || consumer(&mut BodyReader::new(body))),
        );
    }
}
