//! The restore's work without a cache: checksummed blocks over loopback TCP, on one thread for each end of a stream.
//!
//! The receiver makes the two passes that a hit needs: the kernel's copy into a scratch buffer, and one loop that hashes
//! and stores. Which sender and how many streams are fastest depends on the machine, so the result is the best of several.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::keys::BlockKey;
use kvfence_net::copy::copy_and_hash;
use kvfence_replay::cpu::{count_cores, read_thread_cpu_seconds};
use kvfence_replay::{BlockBuffer, BufferPool, Verification};
use kvfence_standin::BlockSeed;
use rustix::pipe::{IoSliceRaw, SpliceFlags, fcntl_setpipe_size, pipe, splice, vmsplice};

use super::BLOCK_BYTES;
use super::results::Throughput;

const CHUNK_BYTES: usize = 256 << 10;
const PIPE_BYTES: usize = 1 << 20;
const DESTINATION_BLOCKS: usize = 16;
const PIPELINE_DEPTH: usize = 2;
const KEY: BlockKey = BlockKey([0; 32]);

#[derive(Clone, Copy, Debug)]
enum SendMethod {
    /// With a send buffer that stays in the CPU's caches.
    Copy,
    Reference,
}

struct Source {
    blocks: Vec<BlockBuffer>,
    checksums: Vec<Checksum>,
}

fn allocate_blocks(block_count: usize) -> anyhow::Result<Vec<BlockBuffer>> {
    let pool = BufferPool::new(BLOCK_BYTES, block_count, Verification::Sampled)?;
    Ok(tokio::runtime::Builder::new_current_thread().build()?.block_on(pool.acquire_buffers(block_count)))
}

/// Fetches random blocks of a `working_set_bytes` source for `duration` with each setting, and returns the best result.
pub fn measure_roofline(working_set_bytes: usize, duration: Duration) -> anyhow::Result<Throughput> {
    let mut blocks = allocate_blocks(working_set_bytes.div_ceil(BLOCK_BYTES).max(1))?;
    let generate_block = |block: &mut BlockBuffer| {
        BlockSeed(rand::random()).fill_block(block.as_mut_slice());
        Checksum::compute(&KEY, block.as_slice())
    };
    let source = Source { checksums: blocks.iter_mut().map(generate_block).collect(), blocks };
    let core_count = count_cores();
    let settings = [
        (SendMethod::Copy, core_count),
        (SendMethod::Reference, core_count.div_ceil(2)),
        (SendMethod::Reference, core_count),
        (SendMethod::Reference, 2 * core_count),
    ];
    let mut destinations = allocate_blocks(2 * core_count * DESTINATION_BLOCKS)?;
    let mut results = Vec::new();
    for (method, stream_count) in settings {
        let destinations = &mut destinations[..stream_count * DESTINATION_BLOCKS];
        let throughput = measure_streams(&source, destinations, method, duration)?;
        eprintln!("roofline, {stream_count} streams by {method:?}: {throughput}");
        results.push(throughput);
    }
    let best =
        results.into_iter().max_by(|first, second| first.gb_per_second.total_cmp(&second.gb_per_second));
    Ok(best.expect("there are several settings"))
}

/// Runs one stream for each [`DESTINATION_BLOCKS`] of `destinations`.
fn measure_streams(
    Source { blocks, checksums }: &Source,
    destinations: &mut [BlockBuffer],
    method: SendMethod,
    duration: Duration,
) -> anyhow::Result<Throughput> {
    let (listener, start) = (TcpListener::bind("127.0.0.1:0")?, Instant::now());
    let (mut block_count, mut server_seconds, mut client_seconds) = (0, 0.0, 0.0);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for destination in destinations.chunks_mut(DESTINATION_BLOCKS) {
            let (client, (server, _)) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            threads.push((
                scope.spawn(move || serve_blocks(server, blocks, method)),
                scope.spawn(move || fetch_blocks(client, destination, checksums, start + duration)),
            ));
        }
        for (server, client) in threads {
            let (fetched_count, cpu_seconds) = client.join().expect("a receiver panicked")?;
            block_count += fetched_count;
            client_seconds += cpu_seconds;
            server_seconds += server.join().expect("a sender panicked")?;
        }
        anyhow::Ok(())
    })?;
    let gigabytes = (block_count * BLOCK_BYTES) as f64 / 1e9;
    Ok(Throughput {
        gb_per_second: gigabytes / start.elapsed().as_secs_f64(),
        // A checksum mismatch is an error, so every block of a finished run was a hit.
        success_rate: 1.0,
        server_cpu_seconds_per_gb: server_seconds / gigabytes,
        client_cpu_seconds_per_gb: client_seconds / gigabytes,
    })
}

/// Answers each block index with that block until the stream closes. Returns the thread's CPU time.
fn serve_blocks(mut stream: TcpStream, blocks: &[BlockBuffer], method: SendMethod) -> io::Result<f64> {
    let (mut request, (pipe_output, pipe_input)) = ([0; size_of::<usize>()], pipe()?);
    match method {
        SendMethod::Copy => rustix::net::sockopt::set_socket_send_buffer_size(&stream, CHUNK_BYTES)?,
        // Beyond an unprivileged user's limit, the pipe keeps its default size.
        SendMethod::Reference => _ = fcntl_setpipe_size(&pipe_input, PIPE_BYTES),
    }
    while stream.read_exact(&mut request).is_ok() {
        let block = blocks[usize::from_le_bytes(request)].as_slice();
        match method {
            SendMethod::Copy => stream.write_all(block)?,
            SendMethod::Reference => send_by_reference(&stream, (&pipe_output, &pipe_input), block)?,
        }
    }
    Ok(read_thread_cpu_seconds())
}

fn send_by_reference(
    stream: &TcpStream,
    (pipe_output, pipe_input): (&OwnedFd, &OwnedFd),
    mut bytes: &[u8],
) -> io::Result<()> {
    while !bytes.is_empty() {
        #[allow(unsafe_code)]
        // SAFETY: `pipe_input` is the writing end, so the kernel only reads `bytes`, and no source block changes.
        let mut queued_bytes =
            unsafe { vmsplice(pipe_input, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::empty()) }?;
        bytes = &bytes[queued_bytes..];
        let flags = if bytes.is_empty() { SpliceFlags::empty() } else { SpliceFlags::MORE };
        while queued_bytes > 0 {
            queued_bytes -= splice(pipe_output, None, stream, None, queued_bytes, flags)?;
        }
    }
    Ok(())
}

/// Returns the number of blocks fetched and the thread's CPU time.
fn fetch_blocks(
    mut stream: TcpStream,
    destination: &mut [BlockBuffer],
    checksums: &[Checksum],
    deadline: Instant,
) -> anyhow::Result<(usize, f64)> {
    let mut scratch = vec![0; CHUNK_BYTES + 64];
    let alignment_offset = scratch.as_ptr().align_offset(64);
    let scratch = &mut scratch[alignment_offset..][..CHUNK_BYTES];
    let (mut requested_indexes, mut block_count) = (Vec::new(), 0);
    loop {
        while requested_indexes.len() < block_count + PIPELINE_DEPTH
            && (requested_indexes.is_empty() || Instant::now() < deadline)
        {
            let index = rand::random_range(0..checksums.len());
            stream.write_all(&index.to_le_bytes())?;
            requested_indexes.push(index);
        }
        let Some(&index) = requested_indexes.get(block_count) else {
            return Ok((block_count, read_thread_cpu_seconds()));
        };
        let mut hasher = BlockHasher::new(&KEY);
        for chunk in destination[block_count % DESTINATION_BLOCKS].as_mut_slice().chunks_mut(CHUNK_BYTES) {
            stream.read_exact(scratch)?;
            copy_and_hash(chunk, scratch, &mut hasher);
        }
        ensure!(hasher.finish() == checksums[index], "block {index} arrived with a wrong checksum");
        block_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_send_methods_deliver_the_bytes_that_the_receiver_verifies() {
        let mut blocks = allocate_blocks(1).unwrap();
        BlockSeed([1; 32]).fill_block(blocks[0].as_mut_slice());
        let source = Source { checksums: vec![Checksum::compute(&KEY, blocks[0].as_slice())], blocks };
        for method in [SendMethod::Copy, SendMethod::Reference] {
            let mut destinations = allocate_blocks(DESTINATION_BLOCKS).unwrap();
            measure_streams(&source, &mut destinations, method, Duration::ZERO).unwrap();
            assert!(destinations[0].as_slice() == source.blocks[0].as_slice(), "{method:?}");
        }
    }
}
