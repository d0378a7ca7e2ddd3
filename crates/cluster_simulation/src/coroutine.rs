//! Runs blocking code as a task, on a stack of its own. Dropping the task unwinds that stack.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::ptr::NonNull;
use std::task::{Context, Poll, Waker, ready};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult};
use tokio::time::{Instant, sleep_until};

const STACK_SIZE: usize = 2 << 20;

/// A coroutine yields the deadline of its wait.
type Yielder = corosensei::Yielder<(), Option<Instant>>;

thread_local! {
    /// Set only while its coroutine runs.
    static CURRENT_YIELDER: Cell<Option<NonNull<Yielder>>> = const { Cell::new(None) };
    static CURRENT_WAKER: RefCell<Waker> = RefCell::new(Waker::noop().clone());
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// Clears `CURRENT_YIELDER` when a coroutine returns or unwinds.
struct YielderGuard;

impl Drop for YielderGuard {
    fn drop(&mut self) {
        CURRENT_YIELDER.set(None);
    }
}

pub async fn run_coroutine<T: 'static>(run: impl FnOnce() -> T + 'static) -> T {
    let stack = FREE_STACKS.with_borrow_mut(Vec::pop);
    let stack = stack.unwrap_or_else(|| DefaultStack::new(STACK_SIZE).expect("cannot allocate a stack"));
    // The library limits the size of the closure.
    let run = Box::new(run);
    let mut coroutine = Coroutine::with_stack(stack, |yielder: &Yielder, ()| {
        let _guard = YielderGuard;
        CURRENT_YIELDER.set(Some(yielder.into()));
        run()
    });
    let mut timer = pin!(sleep_until(Instant::now()));
    let resume_coroutine = |context: &mut Context<'_>| {
        CURRENT_WAKER.set(context.waker().clone());
        loop {
            match coroutine.resume(()) {
                CoroutineResult::Return(output) => return Poll::Ready(output),
                CoroutineResult::Yield(None) => return Poll::Pending,
                CoroutineResult::Yield(Some(deadline)) => timer.as_mut().reset(deadline),
            }
            ready!(timer.as_mut().poll(context));
        }
    };
    let output = poll_fn(resume_coroutine).await;
    FREE_STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
    output
}

pub fn get_waker() -> Waker {
    CURRENT_WAKER.with_borrow(Waker::clone)
}

/// Returns after a call of the waker, at `deadline`, or spuriously.
#[expect(unsafe_code, reason = "the blocking code cannot pass the yielder to its callees")]
pub fn suspend_coroutine(deadline: Option<Instant>) {
    let yielder = CURRENT_YIELDER.take().expect("an asynchronous task has called a blocking function");
    // SAFETY: The pointer is set only while its coroutine runs, and the yielder lives until that ends.
    unsafe { yielder.as_ref() }.suspend(deadline);
    CURRENT_YIELDER.set(Some(yielder));
}

/// Awaits a future that may call blocking functions.
pub async fn allow_blocking<T: 'static>(future: impl Future<Output = T> + 'static) -> T {
    let block_on_future = || {
        let mut future = pin!(future);
        loop {
            match future.as_mut().poll(&mut Context::from_waker(&get_waker())) {
                Poll::Ready(output) => return output,
                Poll::Pending => suspend_coroutine(None),
            }
        }
    };
    run_coroutine(block_on_future).await
}
