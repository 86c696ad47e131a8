//! Experiment: switches in a file that the client and the nodes map.
#![allow(unsafe_code, missing_docs)]
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
pub const NAMES: [&str; 16] = [
    "after",
    "chunk",
    "more",
    "sndbuf",
    "prefetch",
    "lowat",
    "scratch",
    "rcvlowat",
    "own",
    "admit",
    "narrow",
    "hint",
    "noprefault",
    "nodelowat",
    "a",
    "b",
];
static VALUES: LazyLock<&'static [AtomicUsize; 16]> = LazyLock::new(|| {
    let file = std::fs::File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open("/dev/shm/kvfence-switches")
        .unwrap();
    file.set_len(4096).unwrap();
    let protection = rustix::mm::ProtFlags::READ | rustix::mm::ProtFlags::WRITE;
    unsafe {
        &*rustix::mm::mmap(std::ptr::null_mut(), 4096, protection, rustix::mm::MapFlags::SHARED, &file, 0)
            .unwrap()
            .cast()
    }
});
#[inline(always)]
pub fn get(name: &str) -> usize {
    VALUES[NAMES.iter().position(|each| *each == name).unwrap()].load(Ordering::Relaxed)
}
pub fn get_kib(name: &str, default: usize) -> usize {
    match get(name) {
        0 => default << 10,
        value => value << 10,
    }
}
pub fn set_all(text: &str) {
    VALUES.iter().for_each(|value| value.store(0, Ordering::Relaxed));
    for (name, value) in text.split(',').filter_map(|pair| pair.split_once('=')) {
        VALUES[NAMES.iter().position(|each| *each == name).unwrap()]
            .store(value.parse().unwrap(), Ordering::Relaxed);
    }
}
pub fn set_option(descriptor: i32, level: i32, name: i32, value: usize) {
    let value = value as i32;
    unsafe { libc::setsockopt(descriptor, level, name, (&raw const value).cast(), 4) };
}
