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
use kvfence_host_cache::{HostCache, Name, Settings};
use kvfence_net::copy::copy_and_hash;

/// Much more than a processor's caches hold.
const TOTAL_BYTES: usize = 1 << 30;
const EPOCH: Epoch = Epoch { generation: Generation([0; 16]), revision: 1, incarnation: 1 };

/// Returns the median over 7 passes of the microseconds for each call of `operation`.
fn measure_microseconds(block_count: usize, mut operation: impl FnMut(usize)) -> f64 {
    let mut times = [(); 7].map(|()| {
        let start_time = Instant::now();
        (0..block_count).for_each(&mut operation);
        start_time.elapsed()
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
    let get_name = |index: usize| Name { namespace: &namespace, key: &keys[index], epoch: EPOCH };
    let checksums: Vec<_> = keys.iter().map(|key| Checksum::compute(key, &source[..block_bytes])).collect();
    let get_commit = |index: usize, popularity| Commit {
        id: CommitId(1),
        checksum: checksums[index],
        popularity,
        remaining_age: None,
    };
    let insert_block = |index: usize, popularity| {
        let Some(mut insertion) = cache.begin_insert(get_name(index), &get_commit(index, popularity)) else {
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
        let (name, target) = (get_name(shuffle(index)), &mut destination[get_range(index)]);
        let mut hasher = BlockHasher::new(name.key);
        assert!(cache.read(name, CommitId(1), |piece| {
            copy_and_hash(&mut target[hasher.byte_count()..][..piece.byte_count()], piece, &mut hasher);
            true
        }));
        assert_eq!(hasher.finish(), checksums[shuffle(index)]);
    });
    let confirm = measure_microseconds(block_count, |index| {
        assert!(cache.confirm(get_name(shuffle(index)), Some(&get_commit(shuffle(index), 1))));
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
