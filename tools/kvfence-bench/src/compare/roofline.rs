//! The fastest known way to move checksummed blocks over loopback TCP with copying sends, without
//! a cache: a thread on each side of each stream, a small send buffer so that the bytes in flight
//! stay in the CPU caches, and a checksum in a scratch buffer before non-temporal stores.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::keys::BlockKey;
use kvfence_net::copy::copy_streaming;
use kvfence_replay::cpu::{count_cores, read_thread_cpu_seconds};
use kvfence_replay::{BlockBuffer, BufferPool, Verification};
use kvfence_standin::BlockSeed;

use super::BLOCK_BYTES;
use super::results::Throughput;

const CHUNK_BYTES: usize = 256 << 10;
const DESTINATION_BLOCKS: usize = 32;
const PIPELINE_DEPTH: usize = 2;
const KEY: BlockKey = BlockKey([0; 32]);

fn allocate_blocks(block_count: usize) -> anyhow::Result<Vec<BlockBuffer>> {
    let pool = BufferPool::new(BLOCK_BYTES, block_count, Verification::Sampled)?;
    Ok(tokio::runtime::Builder::new_current_thread().build()?.block_on(pool.acquire_buffers(block_count)))
}

/// Fetches random blocks of a `working_set_bytes` source on one stream for each core.
pub fn measure_roofline(working_set_bytes: usize, duration: Duration) -> anyhow::Result<Throughput> {
    let mut source = allocate_blocks(working_set_bytes.div_ceil(BLOCK_BYTES).max(1))?;
    let generate_block = |block: &mut BlockBuffer| {
        BlockSeed(rand::random()).fill_block(block.as_mut_slice());
        Checksum::compute(&KEY, block.as_slice())
    };
    let checksums: Vec<Checksum> = source.iter_mut().map(generate_block).collect();
    let mut destinations = allocate_blocks(count_cores() * DESTINATION_BLOCKS)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (source, checksums, start) = (&source, &checksums, Instant::now());
    let (mut block_count, mut server_seconds, mut client_seconds) = (0, 0.0, 0.0);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for destination in destinations.chunks_mut(DESTINATION_BLOCKS) {
            let (client, (server, _)) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            rustix::net::sockopt::set_socket_send_buffer_size(&server, CHUNK_BYTES)?;
            threads.push((
                scope.spawn(move || serve_blocks(server, source)),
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
fn serve_blocks(mut stream: TcpStream, source: &[BlockBuffer]) -> io::Result<f64> {
    let mut request = [0; size_of::<usize>()];
    while stream.read_exact(&mut request).is_ok() {
        stream.write_all(source[usize::from_le_bytes(request)].as_slice())?;
    }
    Ok(read_thread_cpu_seconds())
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
        while requested_indexes.len() < block_count + PIPELINE_DEPTH && Instant::now() < deadline {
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
            hasher.update(scratch);
            copy_streaming(chunk, scratch);
        }
        ensure!(hasher.finish() == checksums[index], "block {index} arrived with a wrong checksum");
        block_count += 1;
    }
}
