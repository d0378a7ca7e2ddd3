//! Reserves loopback ports for as long as the cluster runs, even while their node is stopped.
//!
//! A reservation is a bound socket that does not listen. It has `SO_REUSEADDR`, so the node can bind the port
//! too, while another cluster's search, which binds without that option, skips it.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Below Linux's ephemeral ports, so that no outgoing connection takes a port while the cluster is stopped.
const FREE_PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_ATTEMPT_COUNT: usize = 1000;

#[derive(Debug, Default)]
pub(crate) struct PortReservations(Vec<TcpSocket>);

pub(crate) fn get_loopback_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

impl PortReservations {
    pub fn reserve_port(&mut self, port: u16) -> Result<u16> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(get_loopback_address(port)).with_context(|| format!("cannot bind port {port}"))?;
        self.0.push(socket);
        Ok(port)
    }

    pub fn reserve_free_port(&mut self) -> Result<u16> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let port = rand::random_range(FREE_PORT_RANGE);
            let socket = TcpSocket::new_v4()?;
            if socket.bind(get_loopback_address(port)).is_ok() {
                socket.set_reuseaddr(true)?;
                self.0.push(socket);
                return Ok(port);
            }
        }
        anyhow::bail!("found no free port in {FREE_PORT_RANGE:?} in {MAX_ATTEMPT_COUNT} attempts")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_admits_a_listener_but_not_another_search() {
        let mut reservations = PortReservations::default();
        let port = reservations.reserve_free_port().unwrap();
        let address = get_loopback_address(port);
        assert!(TcpSocket::new_v4().unwrap().bind(address).is_err());
        let _listener = std::net::TcpListener::bind(address).unwrap();
        assert_eq!(
            reservations.reserve_port(port).unwrap_err().to_string(),
            format!("cannot bind port {port}")
        );
    }
}
