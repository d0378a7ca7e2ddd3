//! Intercepts reads, writes, lookups and deletions. This executable defines their functions in place of the C library.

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

/// `statx`, `open64`, `opendir`, `mkdir` and `unlink` fail for these paths and their descendants, with the given error.
pub static DAMAGED_INODE_PATHS: Mutex<Vec<(PathBuf, Errno)>> = Mutex::new(Vec::new());

/// The next `open64` of each of these paths fails with `EIO`.
pub static FAILING_OPEN_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// The next `open64` below each of these directories fails with `EMFILE`.
pub static DESCRIPTOR_LIMIT_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// `unlink` fails with `EIO` in these directories.
pub static FAILING_UNLINK_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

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

/// Returns whether the lookup of `path` fails, and then sets `errno`.
fn inject_lookup_error(path: &CStr) -> bool {
    let path = PathBuf::from(&*path.to_string_lossy());
    let fault = DAMAGED_INODE_PATHS.lock().iter().find(|(ancestor, _)| path.starts_with(ancestor)).cloned();
    fault.inspect(|(_, errno)| errno.set()).is_some()
}

/// Removes `path` from `FAILING_OPEN_PATHS`. Returns whether it was there, and then sets `errno`.
fn inject_open_error(path: &CStr) -> bool {
    let path = PathBuf::from(&*path.to_string_lossy());
    let fault = FAILING_OPEN_PATHS.lock().extract_if(.., |other| *other == path).next();
    fault.inspect(|_| Errno::EIO.set()).is_some()
}

/// Removes an ancestor of `path` from `DESCRIPTOR_LIMIT_DIRECTORIES`. Returns whether there was one, and then sets `errno`.
fn inject_descriptor_error(path: &CStr) -> bool {
    let path = PathBuf::from(&*path.to_string_lossy());
    let fault =
        DESCRIPTOR_LIMIT_DIRECTORIES.lock().extract_if(.., |ancestor| path.starts_with(ancestor)).next();
    fault.inspect(|_| Errno::EMFILE.set()).is_some()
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
    if !path.is_null() && inject_lookup_error(unsafe { CStr::from_ptr(path) }) {
        return -1;
    }
    // SAFETY: the arguments are those of the caller.
    unsafe { libc::syscall(libc::SYS_statx, directory, path, flags, mask, output) as c_int }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: the arguments are those of the caller, whose `path` is a C string.
    unsafe {
        let name = CStr::from_ptr(path);
        if inject_lookup_error(name) || inject_open_error(name) || inject_descriptor_error(name) {
            return -1;
        }
        libc::syscall(libc::SYS_openat, libc::AT_FDCWD, path, flags, mode) as c_int
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn opendir(path: *const c_char) -> *mut libc::DIR {
    // SAFETY: `path` is that of the caller, and nothing else owns the descriptor.
    unsafe {
        match open64(path, libc::O_RDONLY | libc::O_DIRECTORY | libc::O_CLOEXEC, 0) {
            -1 => std::ptr::null_mut(),
            descriptor => libc::fdopendir(descriptor),
        }
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    // SAFETY: `path` is a C string.
    let name = unsafe { CStr::from_ptr(path) };
    if inject_lookup_error(name) {
        return -1;
    }
    let name = PathBuf::from(&*name.to_string_lossy());
    if FAILING_UNLINK_DIRECTORIES.lock().iter().any(|directory| name.starts_with(directory)) {
        Errno::EIO.set();
        return -1;
    }
    // SAFETY: the argument is that of the caller.
    unsafe { libc::unlinkat(libc::AT_FDCWD, path, 0) }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn mkdir(path: *const c_char, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are those of the caller, whose `path` is a C string.
    unsafe {
        if inject_lookup_error(CStr::from_ptr(path)) { -1 } else { libc::mkdirat(libc::AT_FDCWD, path, mode) }
    }
}
