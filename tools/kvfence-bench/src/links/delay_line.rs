//! A TUN device that returns its packets to the router late, or drops some. It needs no `netem`,
//! which many kernels lack.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A packet of 64 KiB and its offload header.
const MAX_PACKET_BYTES: usize = (64 << 10) + 64;
/// Packets that are read before the due ones are sent.
const READ_BATCH_SIZE: usize = 64;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Impairment {
    Delay(Duration),
    /// The probability that a packet of at most 1,500 bytes is dropped.
    Loss(f64),
}

/// Dropping it delivers the delayed packets, and then removes the device and its routes.
pub struct DelayLine {
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

fn open_device(name: &str, has_offload: bool) -> Result<File> {
    let device = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun");
    let device = device.context("cannot open /dev/net/tun, which delay, loss and --round-trip need")?;
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as libc::c_short;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: flags },
    };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte as libc::c_char);
    let offloads = libc::TUN_F_CSUM | if has_offload { libc::TUN_F_TSO4 } else { 0 };
    #[allow(unsafe_code)]
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, and TUNSETOFFLOAD takes an integer.
    let is_created = unsafe {
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) == 0
            && libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, libc::c_ulong::from(offloads)) == 0
    };
    ensure!(is_created, "cannot create the device {name}: {}", std::io::Error::last_os_error());
    Ok(device)
}

fn forward_packets(mut device: &File, impairment: Impairment, is_stopping: &AtomicBool) {
    let (mut queue, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), vec![0; MAX_PACKET_BYTES]);
    while !(queue.is_empty() && is_stopping.load(Ordering::Relaxed)) {
        let timeout = queue.front().map_or(STOP_POLL_INTERVAL, |(due, _)| due.duration_since(Instant::now()));
        _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Timespec::try_from(timeout).ok().as_ref());
        for _ in 0..READ_BATCH_SIZE {
            let Ok(length) = device.read(&mut buffer) else { break };
            match impairment {
                Impairment::Delay(delay) => {
                    queue.push_back((Instant::now() + delay, buffer[..length].to_vec()))
                }
                Impairment::Loss(probability) if rand::random_bool(probability) => {}
                Impairment::Loss(_) => _ = device.write(&buffer[..length]),
            }
        }
        while let Some((_, packet)) = queue.front().filter(|(due, _)| *due <= Instant::now()) {
            _ = device.write(packet);
            queue.pop_front();
        }
    }
}

impl DelayLine {
    /// Creates the device `name` in the calling thread's namespace.
    pub fn start(name: &str, impairment: Impairment) -> Result<Self> {
        // Without offload the kernel splits large packets, so that each segment is lost independently.
        let device = open_device(name, matches!(impairment, Impairment::Delay(_)))?;
        let is_stopping = Arc::new(AtomicBool::new(false));
        let flag = is_stopping.clone();
        let thread = thread::spawn(move || {
            kvfence_replay::cpu::request_prompt_wakeups();
            forward_packets(&device, impairment, &flag);
        });
        Ok(Self { is_stopping, thread: Some(thread) })
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
