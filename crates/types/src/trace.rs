//! Temporary instrumentation: timestamps of the steps of a push, and switches for experiments.

use std::cell::Cell;
use std::fmt::Arguments;
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

static BUFFER: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
    let Ok(directory) = std::env::var("TRACE_DIRECTORY") else { return false };
    let mut file = std::fs::File::create(format!("{directory}/{}", std::process::id())).unwrap();
    std::thread::spawn(move || {
        let mut buffer = Vec::new();
        loop {
            std::thread::sleep(Duration::from_millis(100));
            std::mem::swap(&mut buffer, &mut BUFFER.lock().unwrap());
            file.write_all(&buffer).unwrap();
            buffer.clear();
        }
    });
    true
});
static EXPERIMENTS: LazyLock<String> = LazyLock::new(|| std::env::var("EXPERIMENTS").unwrap_or_default());

thread_local! {
    /// Identifies the connection that the thread polls, or is 0.
    pub static CONNECTION_KEY: Cell<u32> = const { Cell::new(0) };
}

pub fn has_experiment(letter: char) -> bool {
    EXPERIMENTS.contains(letter)
}

pub fn write_event(time: SystemTime, text: Arguments<'_>) {
    if *IS_ENABLED {
        let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as u64;
        writeln!(BUFFER.lock().unwrap(), "{time} {text}").unwrap();
    }
}

pub fn record_step(label: &str) {
    let key = CONNECTION_KEY.get();
    if key != 0 {
        crate::trace!("{label} {key}");
    }
}

#[macro_export]
macro_rules! trace {
    ($($argument:tt)*) => { $crate::trace::write_event(std::time::SystemTime::now(), format_args!($($argument)*)) };
}
