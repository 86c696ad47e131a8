//! The calls of `examples/round_trip.cpp` through the Rust client, as the baseline of its speed.
//! Usage: `rust_round_trip SEED BLOCK_BYTES BLOCK_COUNT PROMPT_COUNT`.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use kvfence_client::{Client, ClientConfig, Identity, Outcome};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, seed, block_bytes, block_count, prompt_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected SEED BLOCK_BYTES BLOCK_COUNT PROMPT_COUNT".into());
    };
    let (block_bytes, block_count, prompt_count): (usize, usize, usize) =
        (block_bytes.parse()?, block_count.parse()?, prompt_count.parse()?);
    let client =
        Client::new(ClientConfig { stall_timeout: Duration::from_secs(5), ..ClientConfig::new([seed]) })?;
    let identity = Identity::builder("acme", "m-2027-01", "fp8-tp1").block_bytes(block_bytes).build()?;
    let (timeout, random) = (Duration::from_secs(10), RandomState::new());
    let mut tokens = vec![0; block_count * identity.block_tokens()];
    let (mut state, mut restored) = (vec![1; block_count * block_bytes], vec![1; block_count * block_bytes]);
    let mut times: [Vec<f64>; 3] = Default::default();
    let mut run_call = |index: usize, call: &mut dyn FnMut() -> Outcome| {
        let start = Instant::now();
        let outcome = call();
        times[index].push(start.elapsed().as_secs_f64() * 1e6);
        assert_eq!(outcome.prefix_blocks, block_count);
    };
    for index in 0..prompt_count {
        let hash = random.hash_one(index);
        tokens[..2].copy_from_slice(&[hash as u32, (hash >> 32) as u32]);
        state.iter_mut().zip(index..).for_each(|(byte, value)| *byte = value as u8);
        let keys = identity.derive_keys(&tokens)?;
        run_call(0, &mut || client.store(&keys, &state, timeout).unwrap());
        run_call(1, &mut || client.lookup(&keys, timeout));
        run_call(2, &mut || client.restore(&keys, &mut restored, timeout).unwrap());
        assert!(restored == state, "the restored bytes differ from the stored ones");
    }
    let [store, lookup, restore] = times.map(|mut times| {
        times.sort_by(f64::total_cmp);
        times[times.len() / 2]
    });
    let count = prompt_count * block_count;
    println!(
        "verified {count} blocks; median microseconds: store {store:.1}, lookup {lookup:.1}, restore {restore:.1}"
    );
    Ok(())
}
