//! A proxied connection: two sockets and a pipe in each direction.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use refquorum_types::NodeId;

use super::pipe::Pipe;
use super::socket::configure_socket;
use crate::Partition;

const INTERESTS: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub(super) struct Route {
    pub source: NodeId,
    pub destination: NodeId,
    /// The address on which the destination listens.
    pub node_address: SocketAddr,
    pub round_trip: Duration,
}

pub(super) struct Connection {
    route: Route,
    source_socket: TcpStream,
    /// Connected when the first bytes are due, so that a partition also holds new connections.
    destination_socket: Option<TcpStream>,
    forward_pipe: Pipe,
    backward_pipe: Pipe,
    is_partitioned: bool,
}

/// Returns the index of the connection that registered `token`.
pub(super) fn get_connection_index(token: Token) -> usize {
    token.0 / 2
}

impl Connection {
    pub fn new(source_socket: TcpStream, route: Route, preamble: &[u8]) -> Self {
        let mut forward_pipe = Pipe::new(route.round_trip / 2);
        // On a real network, the TCP handshake takes one round trip before the first byte is sent.
        forward_pipe.push_chunk(preamble, Instant::now() + route.round_trip);
        let backward_pipe = Pipe::new(route.round_trip / 2);
        Self {
            route,
            source_socket,
            destination_socket: None,
            forward_pipe,
            backward_pipe,
            is_partitioned: false,
        }
    }

    pub fn register_source(&mut self, registry: &Registry, index: usize) -> io::Result<()> {
        configure_socket(&self.source_socket)?;
        registry.register(&mut self.source_socket, Token(2 * index), INTERESTS)
    }

    /// Closing a socket does not deregister it while a forked child that has not yet called exec shares it.
    pub fn deregister_sockets(mut self, registry: &Registry) {
        for socket in self.destination_socket.iter_mut().chain([&mut self.source_socket]) {
            let _ = registry.deregister(socket);
        }
    }

    pub fn apply_partition(&mut self, partition: &Partition) {
        self.is_partitioned = partition.separates_nodes(self.route.source, self.route.destination);
    }

    pub fn record_readiness(&mut self, event: &Event) {
        let (input_pipe, output_pipe) = if event.token().0.is_multiple_of(2) {
            (&mut self.forward_pipe, &mut self.backward_pipe)
        } else {
            (&mut self.backward_pipe, &mut self.forward_pipe)
        };
        let is_closing = event.is_read_closed() || event.is_error();
        if event.is_readable() || is_closing {
            input_pipe.mark_readable(is_closing);
        }
        if event.is_writable() || event.is_write_closed() {
            output_pipe.mark_writable();
        }
    }

    /// Reads and delivers what is possible without blocking.
    pub fn transfer_bytes(&mut self, registry: &Registry, index: usize, buffer: &mut [u8]) {
        self.forward_pipe.read_chunk(&self.source_socket, buffer);
        if let Some(socket) = &self.destination_socket {
            self.backward_pipe.read_chunk(socket, buffer);
        }
        if self.is_partitioned {
            return;
        }
        let now = Instant::now();
        self.backward_pipe.deliver_chunks(&self.source_socket, now);
        if let Some(socket) = &self.destination_socket {
            self.forward_pipe.deliver_chunks(socket, now);
        } else if self.forward_pipe.release_chunks(now) && self.connect_destination(registry, index).is_err()
        {
            self.forward_pipe.finish_stream();
            self.backward_pipe.push_chunk(&[], now);
        }
    }

    fn connect_destination(&mut self, registry: &Registry, index: usize) -> io::Result<()> {
        let mut socket = TcpStream::connect(self.route.node_address)?;
        configure_socket(&socket)?;
        registry.register(&mut socket, Token(2 * index + 1), INTERESTS)?;
        self.destination_socket = Some(socket);
        Ok(())
    }

    /// Returns whether `transfer_bytes` can make progress without a new event.
    pub fn can_read(&self) -> bool {
        self.forward_pipe.can_read() || self.backward_pipe.can_read()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = self.forward_pipe.get_deadline().into_iter().chain(self.backward_pipe.get_deadline());
        deadlines.min().filter(|_| !self.is_partitioned)
    }

    pub fn is_finished(&self) -> bool {
        // Connection attempts that the source abandons during a partition must not accumulate.
        let is_abandoned =
            self.is_partitioned && self.destination_socket.is_none() && self.forward_pipe.has_read_end();
        is_abandoned || (self.forward_pipe.is_finished() && self.backward_pipe.is_finished())
    }
}
