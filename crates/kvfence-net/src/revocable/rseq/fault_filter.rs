//! Discards the fault signals of interrupted copies, and passes every other one to the program's handler.
//!
//! The handler is installed only while such a copy waits for a core.
#![allow(unsafe_code, reason = "signal-hook cannot chain to the default action of a fault, nor uninstall")]
#![cfg_attr(miri, allow(dead_code, reason = "Miri cannot run assembly"))]

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};

const SIGNALS: [c_int; 2] = [libc::SIGSEGV, libc::SIGBUS];

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

struct Installation {
    filter_count: usize,
    /// By signal. It stays set if the program has replaced [`handle_fault`]: its handler may call that one, so a further
    /// installation would form a cycle.
    previous_actions: [Option<libc::sigaction>; 2],
}

static INSTALLATION: Mutex<Installation> =
    Mutex::new(Installation { filter_count: 0, previous_actions: [None; 2] });
/// What [`handle_fault`] reads of `previous_actions`: the handler and the flags.
static PREVIOUS_HANDLERS: [(AtomicUsize, AtomicI32); 2] =
    [const { (AtomicUsize::new(0), AtomicI32::new(0)) }; 2];

/// Returns the action of `signal`, and replaces it if `action` is given.
fn swap_action(signal: c_int, action: Option<&libc::sigaction>) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and each given action has `handle_fault` or was the program's.
    unsafe {
        let mut previous_action = std::mem::zeroed();
        libc::sigaction(signal, action.map_or(std::ptr::null(), std::ptr::from_ref), &mut previous_action);
        previous_action
    }
}

fn get_handler_address() -> usize {
    // A function can have several addresses, but a static has one value.
    static HANDLER: Handler = handle_fault;
    *std::hint::black_box(&HANDLER) as usize
}

/// Keeps the handler installed.
pub(crate) struct FaultFilter(());

impl FaultFilter {
    /// Never waits. Fails if another thread is changing the handler, or the program has replaced it.
    pub(crate) fn install() -> Option<Self> {
        let mut installation = INSTALLATION.try_lock().ok()?;
        let actions = SIGNALS.map(|signal| swap_action(signal, None));
        let is_replaced = |index: usize| {
            installation.previous_actions[index].is_some()
                && actions[index].sa_sigaction != get_handler_address()
        };
        if (0..SIGNALS.len()).any(is_replaced) {
            return None;
        }
        for (index, action) in actions.into_iter().enumerate() {
            if installation.previous_actions[index].is_none() {
                PREVIOUS_HANDLERS[index].0.store(action.sa_sigaction, Ordering::SeqCst);
                PREVIOUS_HANDLERS[index].1.store(action.sa_flags, Ordering::SeqCst);
                let sa_flags = action.sa_flags & !libc::SA_RESETHAND | libc::SA_SIGINFO | libc::SA_ONSTACK;
                let filter = libc::sigaction { sa_sigaction: get_handler_address(), sa_flags, ..action };
                installation.previous_actions[index] = Some(swap_action(SIGNALS[index], Some(&filter)));
            }
        }
        installation.filter_count += 1;
        Some(Self(()))
    }
}

impl Drop for FaultFilter {
    fn drop(&mut self) {
        let mut installation = INSTALLATION.lock().unwrap_or_else(PoisonError::into_inner);
        installation.filter_count -= 1;
        if installation.filter_count == 0 {
            for (signal, action) in SIGNALS.into_iter().zip(&mut installation.previous_actions) {
                if swap_action(signal, None).sa_sigaction == get_handler_address() {
                    swap_action(signal, action.take().as_ref());
                }
            }
        }
    }
}

extern "C" fn handle_fault(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    let (handler, flags) = &PREVIOUS_HANDLERS[usize::from(signal != SIGNALS[0])];
    let (handler, flags) = (handler.load(Ordering::SeqCst), flags.load(Ordering::SeqCst));
    // SAFETY: the kernel's arguments are valid, `flags` gives the type of `handler`, and all calls are async-signal-safe.
    unsafe {
        let is_fault = (*info).si_code > 0;
        if is_fault && super::is_revoked_sequence(&*context.cast()) || !is_fault && handler == libc::SIG_IGN {
            return;
        }
        let is_fatal = matches!(handler, libc::SIG_DFL | libc::SIG_IGN);
        if is_fatal || flags & libc::SA_RESETHAND != 0 {
            libc::signal(signal, libc::SIG_DFL);
        }
        match (is_fatal, flags & libc::SA_SIGINFO != 0) {
            (true, _) => _ = libc::raise(signal),
            (false, true) => std::mem::transmute::<usize, Handler>(handler)(signal, info, context),
            (false, false) => std::mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal),
        }
    }
}
