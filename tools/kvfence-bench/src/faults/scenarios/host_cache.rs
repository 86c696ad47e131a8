//! Faults of the files and the processes that share a host cache.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::Result;
use kvfence_core::credential::{Claims, Rights};
use rand::Rng;

use super::millis;
use crate::faults::content::find_tenant_mark;
use crate::faults::harness::{HEALTHY_HIT_RATE, Harness};
use crate::faults::history::Record;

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
        let tenant_count = damage_files(harness, damage)?;
        harness
            .require(tenant_count >= 2, format!("{damage:?} affected the copies of {tenant_count} tenants"));
        let span = harness.run_for(millis(500));
        harness.expect_hit_rate(&format!("right after {damage:?}"), span, HEALTHY_HIT_RATE);
        let span = harness.expect_recovery(&format!("{damage:?}"))?;
        harness.expect_both_sources(&format!("after {damage:?}"), span, OTHER_TENANT);
    }
    harness.history.append(&Record::KeptStores(OTHER_TENANT.into()));
    Ok(())
}

/// Returns the number of tenants that had copies in the damaged files.
fn damage_files(harness: &mut Harness, damage: Damage) -> Result<usize> {
    let mut tenant_marks = HashSet::new();
    for entry in fs::read_dir(harness.host_cache.directory())? {
        let path = entry?.path();
        let Ok(file) = File::options().read(true).write(true).open(&path) else { continue };
        if file.metadata()?.len() < DAMAGED_BYTES as u64 {
            continue;
        }
        let blocks = list_blocks(&file)?;
        tenant_marks.extend(blocks.iter().map(|block| block.tenant_mark.clone()));
        match damage {
            Damage::OverwriteBlocks => blocks
                .iter()
                .try_for_each(|block| file.write_all_at(&[block.first_byte ^ 1], block.offset))?,
            Damage::OverwriteStart => {
                let mut bytes = vec![0; DAMAGED_BYTES];
                harness.random.fill(&mut bytes[..]);
                file.write_all_at(&bytes, 0)?;
            }
            Damage::Truncate => file.set_len(DAMAGED_BYTES as u64)?,
            Damage::Remove => fs::remove_file(&path)?,
        }
    }
    Ok(tenant_marks.len())
}

struct CachedBlock {
    offset: u64,
    first_byte: u8,
    tenant_mark: Vec<u8>,
}

fn list_blocks(file: &File) -> Result<Vec<CachedBlock>> {
    let (mut page, mut blocks) = ([0; 4096], Vec::new());
    for offset in (0..file.metadata()?.len().min(MAX_SCANNED_BYTES)).step_by(page.len()) {
        if file.read_at(&mut page, offset)? == page.len()
            && let Some(mark) = find_tenant_mark(&page)
        {
            blocks.push(CachedBlock { offset, first_byte: page[0], tenant_mark: mark.to_vec() });
        }
    }
    Ok(blocks)
}
