//! Reads with the kernel's receive timestamps, so that a late read does not add to the delay.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;

pub(super) fn configure_socket(socket: &impl AsFd) -> io::Result<()> {
    setsockopt(socket, sockopt::TcpNoDelay, &true)?;
    Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
}

/// Returns the number of bytes read, and how long ago the last of them arrived.
pub(super) fn read_with_age(socket: &impl AsFd, buffer: &mut [u8]) -> io::Result<(usize, Duration)> {
    let mut control_buffer = nix::cmsg_space!(TimeSpec);
    let mut slices = [IoSliceMut::new(buffer)];
    let message =
        recvmsg::<()>(socket.as_fd().as_raw_fd(), &mut slices, Some(&mut control_buffer), MsgFlags::empty())?;
    let age = message.cmsgs()?.find_map(|control_message| match control_message {
        ControlMessageOwned::ScmTimestampns(time) => {
            (SystemTime::UNIX_EPOCH + Duration::from(time)).elapsed().ok()
        }
        _ => None,
    });
    Ok((message.bytes, age.unwrap_or_default()))
}
