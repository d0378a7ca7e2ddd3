//! The event loops that serve clients, each with a [`FairExecutor`]. See `journal/scheduler.md`.
//!
//! The first half accept connections and serve their first requests, so a push needs no second thread and never
//! waits for a loop that keep-alive connections saturate. Those gather on as few loops of the second half as can
//! serve them, where their reads share wakeups and batches.

use std::cell::Cell;
use std::io;

use refquorum_scheduler::FairExecutor;
use tokio::runtime::{Builder, Handle};

/// An executor with less load gets further work before the next one gets any.
const TARGET_LOAD: f32 = 0.5;
/// A connection leaves a loop above the target only for one whose load is lower by this factor.
const IMBALANCE_FACTOR: f32 = 1.5;

thread_local! {
    static LOOP_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Returns the index of the event loop that runs the caller.
pub(crate) fn get_loop_index() -> Option<usize> {
    LOOP_INDEX.get()
}

pub(crate) struct Executors {
    runtimes: Vec<Handle>,
    pub(super) loop_executors: Vec<FairExecutor>,
    /// They run on the workers, where the HTTP connections of peers are.
    worker_executors: Vec<FairExecutor>,
}

/// Returns the index and the load of the first executor below the target, or else of the least loaded one.
fn select_executor(executors: &[FairExecutor]) -> (usize, f32) {
    let mut least_loaded = (0, f32::MAX);
    for (index, load) in executors.iter().map(FairExecutor::measure_load).enumerate() {
        if load < TARGET_LOAD {
            return (index, load);
        } else if load < least_loaded.1 {
            least_loaded = (index, load);
        }
    }
    least_loaded
}

impl Executors {
    /// The current runtime provides the workers.
    pub fn start_threads(loop_count: usize) -> io::Result<Self> {
        let start_loop = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            std::thread::Builder::new().name("clients".into()).spawn(move || {
                LOOP_INDEX.set(Some(index));
                runtime.block_on(std::future::pending::<()>())
            })?;
            io::Result::Ok(handle)
        };
        let runtimes: Vec<_> = (0..loop_count).map(start_loop).collect::<io::Result<_>>()?;
        Ok(Self {
            loop_executors: runtimes.iter().map(FairExecutor::start_executor).collect(),
            worker_executors: runtimes
                .iter()
                .map(|_| FairExecutor::start_executor(&Handle::current()))
                .collect(),
            runtimes,
        })
    }

    /// Returns once a random event loop has run a task, which passes any backlog of requests.
    pub async fn visit_loop(&self) {
        self.runtimes[rand::random_range(..self.runtimes.len())].spawn(async {}).await.ok();
    }

    pub(super) fn get_accepting_runtimes(&self) -> &[Handle] {
        &self.runtimes[..self.get_first_lasting_index().max(1)]
    }

    fn get_first_lasting_index(&self) -> usize {
        self.runtimes.len() / 2
    }

    /// Returns the index and the load of the best loop for a lasting connection.
    fn select_lasting_loop(&self) -> (usize, f32) {
        let first_index = self.get_first_lasting_index();
        let (index, load) = select_executor(&self.loop_executors[first_index..]);
        (first_index + index, load)
    }

    pub fn select_loop_executor(&self) -> &FairExecutor {
        &self.loop_executors[self.select_lasting_loop().0]
    }

    pub fn select_worker_executor(&self) -> &FairExecutor {
        &self.worker_executors[select_executor(&self.worker_executors).0]
    }

    /// Returns the loop for a lasting connection that is now on the loop `index`.
    pub(super) fn select_next_loop(&self, index: usize) -> usize {
        let own_load = self.loop_executors[index].measure_load();
        let (other_index, other_load) = self.select_lasting_loop();
        // The factor on both sides of the target keeps connections from moving back and forth.
        let is_better = match own_load < TARGET_LOAD {
            true => other_load * IMBALANCE_FACTOR < TARGET_LOAD,
            false => other_load * IMBALANCE_FACTOR < own_load,
        };
        if is_better || index < self.get_first_lasting_index() { other_index } else { index }
    }
}
