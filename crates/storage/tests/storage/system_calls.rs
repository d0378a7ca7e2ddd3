//! Intercepts reads and writes. This executable defines `read`, `pread64`, `write` and `statx`, in place of the C library.

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::libc;
use parking_lot::Mutex;

/// Gets the path of a file that is about to be read, and can fail that read.
type ReadHook = Box<dyn FnMut(&Path) -> Result<(), Errno>>;

thread_local! {
    static READ_HOOK: RefCell<Option<ReadHook>> = const { RefCell::new(None) };
}

/// Each `write` to a file in one of these stores only half of its buffer.
pub static SHORT_WRITE_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// `statx` of these paths fails as for a damaged inode.
pub static DAMAGED_INODE_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Runs `hook` before each read that `action` makes on this thread.
pub fn run_with_read_hook<T>(
    hook: impl FnMut(&Path) -> Result<(), Errno> + 'static,
    action: impl FnOnce() -> T,
) -> T {
    READ_HOOK.set(Some(Box::new(hook)));
    let result = action();
    READ_HOOK.take();
    result
}

fn get_path(descriptor: c_int) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default()
}

/// The reads of the hook itself are not intercepted.
fn intercept_read(descriptor: c_int, read: impl FnOnce() -> i64) -> isize {
    let result =
        READ_HOOK.try_with(|hook| hook.try_borrow_mut().ok()?.as_mut()?(&get_path(descriptor)).err());
    match result {
        Ok(Some(errno)) => {
            errno.set();
            -1
        }
        _ => read() as isize,
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize {
    // SAFETY: the arguments are those of the caller.
    intercept_read(descriptor, || unsafe { libc::syscall(libc::SYS_read, descriptor, buffer, length) })
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are those of the caller.
    intercept_read(descriptor, || unsafe {
        libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset)
    })
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, buffer: *const c_void, length: usize) -> isize {
    let is_short =
        SHORT_WRITE_DIRECTORIES.lock().iter().any(|directory| get_path(descriptor).starts_with(directory));
    // SAFETY: the arguments are those of the caller, with at most its length.
    unsafe {
        libc::syscall(libc::SYS_write, descriptor, buffer, if is_short { length.div_ceil(2) } else { length })
            as isize
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn statx(
    directory: c_int,
    path: *const c_char,
    flags: c_int,
    mask: c_uint,
    output: *mut c_void,
) -> c_int {
    // SAFETY: a path that is not null is a C string.
    let name = (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) }.to_string_lossy());
    if name.is_some_and(|name| DAMAGED_INODE_PATHS.lock().iter().any(|path| path == Path::new(&*name))) {
        Errno::EBADMSG.set();
        return -1;
    }
    // SAFETY: the arguments are those of the caller.
    unsafe { libc::syscall(libc::SYS_statx, directory, path, flags, mask, output) as c_int }
}
