//! A memcached client without a thread for each connection, tuned for links that are the limit.
//!
//! A restore sends one multi-get to each server, in the order of their first blocks. A server's
//! connections serve calls in order of arrival, and stores have a connection of their own, so that
//! no get waits behind a block on the same socket.

use std::fmt::Write;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kvfence_core::keys::{BlockKey, KeyChain};
use kvfence_replay::{
    Backend, BlockBuffer, BlockResult, CacheClient, CallFuture, CallLimits, CallResult, Operation,
};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::protocol::{CONNECT_TIMEOUT, MAX_LINE_BYTES, Protocol, resolve_address};
use super::{COMMITTED, HIT, MISS, REFUSED, SKIPPED, SharedLru, get_expired_result, get_failure_result};

/// Large reads bypass this buffer.
const READ_BUFFER_BYTES: usize = 256;

type Connection = BufReader<TcpStream>;

/// The connections of this process to all servers.
pub struct AsyncMemcached {
    read_pools: Vec<ConnectionPool>,
    write_pools: Vec<ConnectionPool>,
    /// Has a permit for each multi-get that may be in flight. Older calls get them first.
    window: Semaphore,
    cache: Option<SharedLru>,
}

struct ConnectionPool {
    address: SocketAddr,
    permits: Semaphore,
    /// Connections that no runtime has registered yet.
    unused: Mutex<Vec<std::net::TcpStream>>,
    idle: Mutex<Vec<Connection>>,
}

/// One block of a call.
struct Transfer<'a> {
    index: usize,
    key: &'a BlockKey,
    block: &'a mut [u8],
    /// `None` until the server has answered.
    result: &'a mut Option<BlockResult>,
}

impl ConnectionPool {
    fn connect(name: &str, connection_count: usize) -> anyhow::Result<Self> {
        let address = resolve_address(name)?;
        let streams =
            (0..connection_count).map(|_| std::net::TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
        let unused =
            streams.collect::<io::Result<_>>().with_context(|| format!("cannot connect to {name}"))?;
        Ok(Self {
            address,
            permits: Semaphore::new(connection_count),
            unused: Mutex::new(unused),
            idle: Mutex::default(),
        })
    }

    /// The caller holds a permit. It returns the connection to `idle` only after a complete response.
    async fn take_connection(&self) -> io::Result<Connection> {
        if let Some(connection) = self.idle.lock().pop() {
            return Ok(connection);
        }
        let unused = self.unused.lock().pop();
        let stream = match unused {
            Some(stream) => stream.set_nonblocking(true).and_then(|()| TcpStream::from_std(stream))?,
            None => TcpStream::connect(self.address).await?,
        };
        stream.set_nodelay(true)?;
        Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
    }
}

async fn read_line(connection: &mut Connection) -> io::Result<String> {
    let mut line = String::new();
    connection.take(MAX_LINE_BYTES).read_line(&mut line).await?;
    if line.ends_with("\r\n") { Ok(line) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

impl AsyncMemcached {
    /// Opens `read_connection_count` connections (by default one) and one for stores to each of
    /// `addresses`. `window` limits the multi-gets in flight.
    pub fn connect(
        addresses: &[String],
        read_connection_count: Option<usize>,
        window: Option<usize>,
        cache: Option<SharedLru>,
    ) -> anyhow::Result<Self> {
        let connect_pools = |count| {
            addresses.iter().map(|name| ConnectionPool::connect(name, count)).collect::<anyhow::Result<_>>()
        };
        Ok(Self {
            read_pools: connect_pools(read_connection_count.unwrap_or(1))?,
            write_pools: connect_pools(1)?,
            window: Semaphore::new(window.unwrap_or(Semaphore::MAX_PERMITS)),
            cache,
        })
    }

    async fn get_blocks(
        &self,
        server_index: usize,
        transfers: &mut [Transfer<'_>],
        first_hole: &AtomicUsize,
    ) -> io::Result<()> {
        let pool = &self.read_pools[server_index];
        let _permits = (self.window.acquire().await, pool.permits.acquire().await);
        let useful_count =
            transfers.partition_point(|transfer| transfer.index < first_hole.load(Ordering::Relaxed));
        let (transfers, skipped) = transfers.split_at_mut(useful_count);
        skipped.iter_mut().for_each(|transfer| *transfer.result = Some(SKIPPED));
        if transfers.is_empty() {
            return Ok(());
        }
        let mut connection = pool.take_connection().await?;
        let mut request = "get".to_owned();
        transfers.iter().for_each(|transfer| _ = write!(request, " {}", transfer.key));
        connection.write_all((request + "\r\n").as_bytes()).await?;
        // The response has the hits in the order of the request.
        let mut line = read_line(&mut connection).await?;
        for Transfer { index, key, block, result } in transfers {
            if line != format!("VALUE {key} 0 {}\r\n", block.len()) {
                first_hole.fetch_min(*index, Ordering::Relaxed);
                **result = Some(MISS);
                continue;
            }
            connection.read_exact(block).await?;
            connection.read_exact(&mut [0; 2]).await?;
            **result = Some(HIT);
            if let Some(cache) = &self.cache {
                cache.insert_block(key, block);
            }
            line = read_line(&mut connection).await?;
        }
        if line != "END\r\n" {
            return Err(io::Error::other(format!("expected END, received {line:?}")));
        }
        pool.idle.lock().push(connection);
        Ok(())
    }

    async fn set_blocks(&self, server_index: usize, transfers: &mut [Transfer<'_>]) -> io::Result<()> {
        let pool = &self.write_pools[server_index];
        let _permit = pool.permits.acquire().await;
        let mut connection = pool.take_connection().await?;
        for Transfer { key, block, .. } in &*transfers {
            let header = Protocol::Memcached.format_set_header(key, block.len());
            let mut slices = &mut [header.as_bytes(), block, b"\r\n"].map(IoSlice::new)[..];
            while !slices.is_empty() {
                let byte_count = connection.write_vectored(slices).await?;
                IoSlice::advance_slices(&mut slices, byte_count);
            }
        }
        for transfer in transfers {
            *transfer.result =
                Some(if read_line(&mut connection).await? == "STORED\r\n" { COMMITTED } else { REFUSED });
        }
        pool.idle.lock().push(connection);
        Ok(())
    }

    /// Returns once every block has a result.
    async fn transfer_blocks(&self, operation: Operation, transfers: Vec<Transfer<'_>>) {
        let cache = self.cache.as_ref().filter(|_| operation == Operation::Restore);
        let mut batches: Vec<Vec<Transfer>> = self.read_pools.iter().map(|_| Vec::new()).collect();
        for transfer in transfers {
            if cache.is_some_and(|cache| cache.read_block(transfer.key, transfer.block)) {
                *transfer.result = Some(BlockResult::CACHED_HIT);
            } else {
                batches[transfer.key.to_short_hash() as usize % self.read_pools.len()].push(transfer);
            }
        }
        let mut batches: Vec<_> =
            batches.into_iter().enumerate().filter(|(_, batch)| !batch.is_empty()).collect();
        batches.sort_by_key(|(_, batch)| batch[0].index);
        let first_hole = &AtomicUsize::new(usize::MAX);
        let futures = batches.into_iter().map(|(server_index, mut batch)| async move {
            let outcome = match operation {
                Operation::Restore => self.get_blocks(server_index, &mut batch, first_hole).await,
                Operation::Store => self.set_blocks(server_index, &mut batch).await,
            };
            if outcome.is_err() {
                batch
                    .iter_mut()
                    .for_each(|transfer| _ = transfer.result.get_or_insert(get_failure_result(operation)));
            }
        });
        futures.collect::<FuturesUnordered<_>>().count().await;
    }
}

impl Backend for AsyncMemcached {
    fn create_clients(self: Arc<Self>, client_count: usize) -> anyhow::Result<Vec<Arc<dyn CacheClient>>> {
        Ok(vec![self; client_count])
    }
}

impl CacheClient for AsyncMemcached {
    fn call(
        &self,
        operation: Operation,
        keys: KeyChain,
        mut buffers: Vec<BlockBuffer>,
        limits: CallLimits,
    ) -> CallFuture<'_> {
        Box::pin(async move {
            let mut results = vec![None; keys.len()];
            let transfers: Vec<Transfer> =
                (keys.keys().iter().zip(&mut buffers).zip(&mut results).enumerate())
                    .map(|(index, ((key, buffer), result))| Transfer {
                        index,
                        key,
                        block: buffer.as_mut_slice(),
                        result,
                    })
                    .collect();
            let transfer = self.transfer_blocks(operation, transfers);
            _ = tokio::time::timeout_at(limits.compute_deadline().into(), transfer).await;
            let blocks = results.into_iter().map(|result| result.unwrap_or(get_expired_result(operation)));
            CallResult { blocks: blocks.collect(), buffers }
        })
    }
}
