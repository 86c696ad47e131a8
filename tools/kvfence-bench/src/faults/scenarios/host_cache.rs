//! Faults of the files and the processes that share a host cache.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::Result;
use kvfence_core::credential::{Claims, Rights};
use rand::Rng;

use super::millis;
use crate::faults::content::has_tenant_mark;
use crate::faults::harness::{HEALTHY_HIT_RATE, Harness};

const OTHER_TENANT: &str = "other";
/// Slots fill a sparse file from its start.
const MAX_SCANNED_BYTES: u64 = 256 << 20;
/// The length of an overwrite, and of a truncated file.
const DAMAGED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
enum Damage {
    OverwriteBlocks,
    OverwriteStart,
    Truncate,
    Remove,
}

/// Two tenants with identical tokens share the directory.
pub fn damage_host_cache(harness: &mut Harness) -> Result<()> {
    let loads = harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    spec.workload.models[0].fields.tenant = OTHER_TENANT.into();
    spec.claims = Claims { tenants: Some(vec![OTHER_TENANT.into()]), rights: Rights::ReadWrite };
    let mut other = harness.start_load("other-tenant", &spec)?;

    harness.add_note("pause one process, and kill and restart another");
    harness.get_load_process(loads[0])?.pause()?;
    for _ in 0..harness.select_form(4, 20) {
        harness.run_for(millis(200));
        harness.kill_load(other);
        other = harness.start_load("other-tenant", &spec)?;
    }
    let span = harness.run_for(millis(1000));
    harness.expect_hit_rate("beside a paused process", span, HEALTHY_HIT_RATE);
    harness.expect_both_sources("after restarts, beside a paused process", span, OTHER_TENANT);
    harness.get_load_process(loads[0])?.resume()?;

    for damage in [Damage::OverwriteBlocks, Damage::OverwriteStart, Damage::Truncate, Damage::Remove] {
        harness.add_note(format!("{damage:?}"));
        let file_count = damage_files(harness, damage)?;
        harness.require(file_count >= 2, format!("{damage:?} changed {file_count} files"));
        let span = harness.run_for(millis(500));
        harness.expect_hit_rate(&format!("right after {damage:?}"), span, HEALTHY_HIT_RATE);
        let span = harness.expect_recovery(&format!("{damage:?}"))?;
        harness.expect_both_sources(&format!("after {damage:?}"), span, OTHER_TENANT);
    }
    Ok(())
}

/// Returns the number of damaged files.
fn damage_files(harness: &mut Harness, damage: Damage) -> Result<usize> {
    let mut file_count = 0;
    for entry in fs::read_dir(harness.host_cache.directory())? {
        let path = entry?.path();
        let Ok(file) = File::options().read(true).write(true).open(&path) else { continue };
        if file.metadata()?.len() < DAMAGED_BYTES as u64 {
            continue;
        }
        match damage {
            Damage::OverwriteBlocks => flip_block_bits(&file)?,
            Damage::OverwriteStart => {
                let mut bytes = vec![0; DAMAGED_BYTES];
                harness.random.fill(&mut bytes[..]);
                file.write_all_at(&bytes, 0)?;
            }
            Damage::Truncate => file.set_len(DAMAGED_BYTES as u64)?,
            Damage::Remove => fs::remove_file(&path)?,
        }
        file_count += 1;
    }
    Ok(file_count)
}

/// Flips a bit of every block in `file`, and leaves its index intact.
fn flip_block_bits(file: &File) -> Result<()> {
    let mut page = [0; 4096];
    for offset in (0..file.metadata()?.len().min(MAX_SCANNED_BYTES)).step_by(page.len()) {
        if file.read_at(&mut page, offset)? == page.len() && has_tenant_mark(&page) {
            file.write_all_at(&[page[0] ^ 1], offset)?;
        }
    }
    Ok(())
}
