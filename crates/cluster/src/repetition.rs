//! Tells the caller of an administrative operation whether its result is that of an earlier request.

use std::cell::Cell;

tokio::task_local! {
    static IS_REPETITION: Cell<bool>;
}

/// Also returns whether `operation` has found the receipt of an earlier request.
pub async fn detect_repetition<T>(operation: impl Future<Output = T>) -> (T, bool) {
    IS_REPETITION.scope(Cell::new(false), async { (operation.await, IS_REPETITION.with(Cell::get)) }).await
}

/// Call it on the task of the operation.
pub(crate) fn record_repetition() {
    IS_REPETITION.try_with(|flag| flag.set(true)).ok();
}
