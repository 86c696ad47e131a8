//! Compares ways to read, receive and admit 2 MiB blocks, in CPU time over that of a memory copy.
#![allow(unsafe_code)]

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::keys::BlockKey;
use kvfence_net::copy::copy_streaming;
use kvfence_net::fold::Kernel;
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous};

const BLOCK: usize = 2 << 20;
const COUNT: usize = 256;

fn measure(mut operation: impl FnMut(usize)) -> f64 {
    let read = || {
        std::time::Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime))
            .unwrap()
    };
    let mut times = [(); 3].map(|()| {
        let start = read();
        (0..COUNT).for_each(&mut operation);
        read() - start
    });
    times.sort();
    times[1].as_secs_f64() * 1e6 / COUNT as f64
}

fn create_file(is_huge: bool) -> (File, &'static [u8]) {
    let file = tempfile::tempfile_in("/dev/shm").unwrap();
    file.write_all_at(&vec![1; BLOCK * COUNT], 0).unwrap();
    unsafe {
        let reserved =
            mmap_anonymous(std::ptr::null_mut(), BLOCK * (COUNT + 1), ProtFlags::empty(), MapFlags::PRIVATE);
        let address = reserved.unwrap().map_addr(|address| address.next_multiple_of(BLOCK));
        mmap(address, BLOCK * COUNT, ProtFlags::READ, MapFlags::SHARED | MapFlags::FIXED, &file, 0).unwrap();
        assert!(!is_huge || libc::madvise(address, BLOCK * COUNT, 25) == 0);
        (file, std::slice::from_raw_parts(address.cast(), BLOCK * COUNT))
    }
}

fn main() {
    let key = BlockKey([1; 32]);
    let (source, mut memory) = (vec![1u8; BLOCK * COUNT], vec![2u8; BLOCK * COUNT + 4096]);
    let start = memory.as_ptr().align_offset(4096);
    let destination = &mut memory[start..][..BLOCK * COUNT];
    let expected = Checksum::compute(&key, &source[..BLOCK]);
    let offset = |index: usize| index * 37 % COUNT * BLOCK;
    let copy = measure(|index| {
        black_box(&mut destination[index * BLOCK..][..BLOCK])
            .copy_from_slice(&source[offset(index)..][..BLOCK])
    });
    println!("copy {copy:.0} us");
    let mut memory = vec![1u8; BLOCK];
    let start = memory.as_ptr().align_offset(4096);
    let scratch = &mut memory[start..];
    let mut run = |piece_bytes: usize, operation: &mut dyn FnMut(&mut [u8], usize, &mut BlockHasher)| {
        let time = measure(|index| {
            let mut hasher = BlockHasher::new(&key);
            for (number, piece) in destination[index * BLOCK..][..BLOCK].chunks_mut(piece_bytes).enumerate() {
                operation(piece, offset(index) + number * piece_bytes, &mut hasher);
            }
            assert_eq!(hasher.finish(), expected);
        });
        print!(" {:.2}", time / copy);
    };
    print!("hot source: library then stream; fused by width; library alone; kernels alone:");
    run(256 << 10, &mut |piece, _, hasher| {
        hasher.update(&scratch[..piece.len()]);
        copy_streaming(piece, &scratch[..piece.len()]);
    });
    Kernel::list_supported().for_each(|kernel| {
        run(256 << 10, &mut |piece, _, hasher| kernel.copy_and_hash(piece, &scratch[..piece.len()], hasher))
    });
    run(256 << 10, &mut |piece, _, hasher| hasher.update(&scratch[..piece.len()]));
    Kernel::list_supported().for_each(|kernel| {
        run(256 << 10, &mut |piece, _, hasher| kernel.hash(&scratch[..piece.len()], hasher))
    });
    for is_huge in [false, true] {
        let (file, mapping) = create_file(is_huge);
        print!(
            "\nhuge={is_huge} pwrite {:.2}",
            measure(|index| (0..8).for_each(|number| file
                .write_all_at(&scratch[..BLOCK / 8], (offset(index) + number * BLOCK / 8) as u64)
                .unwrap()))
                / copy
        );
        for kernel in Kernel::list_supported() {
            print!("\n{} mapping", kernel.vector_bits);
            run(64 << 10, &mut |piece, offset, hasher| {
                kernel.copy_and_hash(piece, &mapping[offset..][..piece.len()], hasher)
            });
            print!(" direct");
            for kib in [32, 64, 128, 256, 512] {
                run(kib << 10, &mut |piece, offset, hasher| {
                    file.read_exact_at(piece, offset as u64).unwrap();
                    kernel.hash(piece, hasher);
                });
            }
            print!(" buffer");
            for kib in [32, 64, 128, 256] {
                run(kib << 10, &mut |piece, offset, hasher| {
                    file.read_exact_at(&mut scratch[..piece.len()], offset as u64).unwrap();
                    kernel.copy_and_hash(piece, &scratch[..piece.len()], hasher);
                });
            }
        }
    }
    println!();
}
