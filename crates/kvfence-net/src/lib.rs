//! Framed, authenticated connections, and the threads that drive them.

mod arrival;
mod capabilities;
mod certificate_check;
mod certificate_selection;
pub mod clock;
pub mod copy;
mod credential;
pub mod descriptors;
mod dial;
mod error;
#[cfg(target_arch = "x86_64")]
mod fault_filter;
#[cfg(target_arch = "x86_64")]
mod fold;
pub mod fork;
mod handshake;
mod low_water_mark;
pub mod machine_memory;
pub mod pages;
mod receiver;
mod resolver;
pub mod revocable;
mod revocation;
#[cfg(target_arch = "x86_64")]
mod rseq;
mod scratch;
mod security;
mod send_queue;
mod sender;
mod socket;
mod socket_option;
mod splice;
pub mod sync;
mod threads;
mod tls;
mod tls_endpoint;
mod tls_stream;
mod token_file;
mod watched;
mod workers;

pub use capabilities::Capabilities;
pub use certificate_check::CertificateCheck;
pub use credential::Credential;
pub use dial::connect_stream;
pub use error::{HandshakeRefusal, NetError};
pub use handshake::{Handshake, Role, accept, connect, refuse};
pub use receiver::{Frame, Receiver};
pub use resolver::resolve_address;
pub use revocation::Access;
pub use scratch::erase_scratch_buffer;
pub use security::{ClientSecurity, DEFAULT_CLUSTER_NAME, ServerSecurity};
pub use send_queue::SendQueue;
pub use sender::Sender;
pub use socket::{Connection, bind_listener, is_retransmission_timeout_refused, raise_descriptor_limit};
pub use splice::count_fallback_bytes;
pub use threads::{request_short_time_slice, run_with_blocked_signals, spawn_client_thread, spawn_thread};
pub use tls::{ClientTls, ServerTls, extract_host};
pub use token_file::TokenFile;
pub use watched::{Watched, count_unusable_files, read_text_file};
pub use workers::{WorkerPool, get_default_thread_count};
