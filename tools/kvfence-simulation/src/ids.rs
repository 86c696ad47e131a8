//! The identifiers of hosts and sockets.

/// Identifies the store, a client host or the address of a node.
pub type HostId = usize;

/// One end of a connection: an even id at the client, and the next one at the node. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId(pub usize);

impl SocketId {
    pub fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Returns the index of the connection, and of the end within it.
    pub fn split(self) -> (usize, usize) {
        (self.0 / 2, self.0 % 2)
    }
}
