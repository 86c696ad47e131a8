//! Measures the host cache's operations on one thread, and compares a verified read with a memory copy.
//!
//! `cargo run --release -p kvfence-host-cache --example measure_host_cache`

use std::hint::black_box;
use std::time::{Duration, Instant};

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::ring::{Epoch, Generation};
use kvfence_host_cache::{CacheKey, HostCache, Settings};
use kvfence_net::clock::read_clock;
use kvfence_net::copy::copy_and_hash;
use rustix::time::{ClockId, clock_gettime};

/// Much more than a processor's caches hold.
const TOTAL_BYTES: usize = 1 << 30;
const EPOCH: Epoch = Epoch { generation: Generation([0; 16]), revision: 1, incarnation: 1 };

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

/// Returns the median over 7 passes of the CPU microseconds for each call of `operation`.
fn measure_microseconds(block_count: usize, mut operation: impl FnMut(usize)) -> f64 {
    let mut times = [(); 7].map(|()| {
        let start_time = read_cpu_time();
        (0..block_count).for_each(&mut operation);
        read_cpu_time() - start_time
    });
    times.sort();
    times[3].as_secs_f64() * 1e6 / block_count as f64
}

fn measure_block_size(block_bytes: usize) -> std::io::Result<()> {
    let directory = tempfile::tempdir_in("/dev/shm")?;
    let settings = Settings::resolve(Some(TOTAL_BYTES as u64 * 65 / 64), Some(directory.path().into()))?;
    let cache = HostCache::open(settings.expect("the size is not 0"), "cluster", None);
    let namespace = Namespace { tenant: "tenant".into(), model_version: "model".into(), block_bytes };
    let block_count = TOTAL_BYTES / block_bytes;
    let (source, mut destination) = (vec![1u8; TOTAL_BYTES], vec![2u8; TOTAL_BYTES]);
    let get_range = |index: usize| index * block_bytes..(index + 1) * block_bytes;
    let keys: Vec<_> =
        (0..2 * block_count).map(|index| BlockKey(*blake3::hash(&index.to_le_bytes()).as_bytes())).collect();
    let get_cache_key = |index: usize| CacheKey { namespace: &namespace, key: &keys[index], epoch: EPOCH };
    let checksums: Vec<_> = keys.iter().map(|key| Checksum::compute(key, &source[..block_bytes])).collect();
    let get_commit = |index: usize, popularity| Commit {
        id: CommitId(1),
        checksum: checksums[index],
        popularity,
        remaining_age: None,
    };
    let insert_block = |index: usize, popularity| {
        let Some(mut insertion) =
            cache.begin_insert(get_cache_key(index), &get_commit(index, popularity), read_clock())
        else {
            return false;
        };
        source[..block_bytes].chunks(256 << 10).for_each(|piece| insertion.write(piece));
        insertion.publish();
        true
    };

    let start_time = Instant::now();
    for index in 0..block_count {
        while !insert_block(index, 1) {
            assert!(
                start_time.elapsed() < Duration::from_secs(60),
                "the cache did not fill: {:?}",
                cache.get_status()
            );
            std::thread::sleep(Duration::from_micros(100));
        }
    }
    let fill_rate = TOTAL_BYTES as f64 / 1e9 / start_time.elapsed().as_secs_f64();
    std::thread::sleep(Duration::from_secs(2));

    // 37 is coprime with the block count, so this visits every block, and not in the order of the slots.
    let shuffle = |index: usize| index * 37 % block_count;
    let copy = measure_microseconds(block_count, |index| {
        black_box(&mut destination[get_range(index)]).copy_from_slice(&source[get_range(shuffle(index))]);
    });
    let read = measure_microseconds(block_count, |index| {
        let (cache_key, target) = (get_cache_key(shuffle(index)), &mut destination[get_range(index)]);
        let mut hasher = BlockHasher::new(cache_key.key);
        let reader = cache.find_copy(cache_key, CommitId(1)).expect("the block is cached");
        assert!(reader.read(|piece| {
            copy_and_hash(&mut target[hasher.byte_count()..][..piece.len()], piece, &mut hasher);
            true
        }));
        assert_eq!(hasher.finish(), checksums[shuffle(index)]);
    });
    let confirm = measure_microseconds(block_count, |index| {
        assert!(cache.confirm(
            get_cache_key(shuffle(index)),
            Some(&get_commit(shuffle(index), 1)),
            read_clock()
        ));
    });
    // Fills the slots that remain, so that the next attempts are refused.
    (block_count..2 * block_count).for_each(|index| _ = insert_block(index, 1));
    let refuse = measure_microseconds(block_count, |index| _ = insert_block(block_count + index, 0));
    let (mut call_count, mut insertion_count) = (0, 0);
    let replace = measure_microseconds(block_count, |_| {
        call_count += 1;
        insertion_count +=
            usize::from(insert_block((block_count + call_count) % keys.len(), 1 + call_count as u32));
    }) * call_count as f64
        / insertion_count as f64;
    println!(
        "{:>5} KiB: copy {copy:.2} us, read {read:.2} us ({:.2}x), confirm {confirm:.2} us, refuse {refuse:.2} us, \
         replace {replace:.2} us, first fill {fill_rate:.1} GB/s",
        block_bytes >> 10,
        read / copy
    );
    Ok(())
}

fn main() -> std::io::Result<()> {
    [32 << 10, 2 << 20, 8 << 20].into_iter().try_for_each(measure_block_size)
}
