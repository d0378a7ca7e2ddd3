//! What the requests of all repositories share on a node, besides the event loops and the memory budget.

use refquorum_scheduler::FairSemaphore;

const THREADS_PER_WORKER: usize = 5;
const MIN_THREAD_COUNT: usize = 20;
const MAX_STREAM_COUNT: usize = 640;
const MAX_PROXIED_COUNT: usize = 5120;
const MAX_PUSH_BYTES: usize = 12 << 20;
/// A push counts as this many bytes besides its pack.
pub(crate) const PUSH_OVERHEAD_BYTES: usize = 16 << 10;

pub struct Shares {
    /// The blocking threads that compute for requests which need little memory.
    pub threads: FairSemaphore,
    /// Each streamed response occupies a thread for as long as its client takes.
    pub streams: FairSemaphore,
    /// Each holds memory, and possibly a peer connection, until its response.
    pub proxied_requests: FairSemaphore,
    /// The small pushes that the node coordinates. More would only lengthen the queues of the links, replicas and
    /// logs, which serve in order of arrival.
    pub(crate) push_bytes: FairSemaphore,
}

impl Shares {
    pub(crate) fn new(worker_count: usize) -> Self {
        Self {
            threads: FairSemaphore::new(
                "blocking threads",
                MIN_THREAD_COUNT.max(THREADS_PER_WORKER * worker_count),
            ),
            streams: FairSemaphore::new("large responses", MAX_STREAM_COUNT),
            proxied_requests: FairSemaphore::new("proxied requests", MAX_PROXIED_COUNT),
            push_bytes: FairSemaphore::new("earlier pushes", MAX_PUSH_BYTES),
        }
    }
}
