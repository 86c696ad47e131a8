use std::sync::Arc;

use bytesize::ByteSize;
use proptest::prelude::*;

use super::allocator::Allocator;
use super::layout::MAX_TAIL_BYTES;
use super::*;

const PAGE_COUNT: usize = 12;

#[derive(Clone, Debug)]
enum Operation {
    Allocate(usize),
    Release(prop::sample::Index),
}

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let size = prop_oneof![
        1..3 * GRANULE_BYTES,
        1..PAGE_BYTES,
        1..4 * PAGE_BYTES,
        (1..4usize, 0..3usize).prop_map(|(page_count, offset)| page_count * PAGE_BYTES + offset - 1),
    ];
    let operation = prop_oneof![3 => size.prop_map(Operation::Allocate), 2 => any::<prop::sample::Index>().prop_map(Operation::Release)];
    prop::collection::vec(operation, 1..200)
}

fn assert_disjoint(allocations: &[Vec<Extent>]) {
    let mut extents = allocations.concat();
    extents.sort_by_key(|extent| extent.offset);
    assert!(extents.windows(2).all(|pair| pair[0].offset + pair[0].length <= pair[1].offset));
    for extent in extents {
        assert!(extent.page_index() < PAGE_COUNT);
        assert!(extent.length > 0 && extent.offset % PAGE_BYTES + extent.length <= PAGE_BYTES);
    }
}

proptest! {
    #[test]
    fn extents_are_disjoint_and_all_memory_is_accounted_for(operations in generate_operations()) {
        let mut allocator = Allocator::new(PAGE_COUNT);
        let mut allocations: Vec<Vec<Extent>> = Vec::new();
        for operation in operations {
            match operation {
                Operation::Allocate(byte_count) => {
                    let page_count = compute_footprint(byte_count) / PAGE_BYTES;
                    let is_free = |index| !allocations.iter().flatten().any(|extent| extent.page_index() == index);
                    let is_possible = (0..PAGE_COUNT).filter(|&index| is_free(index)).count() >= page_count
                        && allocator.free_bytes() >= compute_footprint(byte_count);
                    let extents = allocator.allocate(byte_count, 0);
                    prop_assert_eq!(extents.is_some(), is_possible);
                    if let Some(extents) = extents {
                        let total_bytes: usize = extents.iter().map(|extent| extent.length).sum();
                        prop_assert_eq!(total_bytes, compute_footprint(byte_count));
                        prop_assert!(extents[..page_count].iter().all(|extent| extent.length == PAGE_BYTES));
                        allocations.push(extents.into_vec());
                    }
                }
                Operation::Release(index) if !allocations.is_empty() => {
                    let extents = allocations.swap_remove(index.index(allocations.len()));
                    extents.into_iter().for_each(|extent| allocator.release(extent, true));
                }
                Operation::Release(_) => {}
            }
            assert_disjoint(&allocations);
            let used_bytes: usize = allocations.iter().flatten().map(|extent| extent.length).sum();
            prop_assert_eq!(allocator.free_bytes() + used_bytes, PAGE_COUNT * PAGE_BYTES);
        }
        allocations.into_iter().flatten().for_each(|extent| allocator.release(extent, true));
        prop_assert!(allocator.allocate(PAGE_COUNT * PAGE_BYTES, 0).is_some());
    }
}

fn create_arena(page_count: usize) -> Arc<Arena> {
    Arena::new(ByteSize((page_count * PAGE_BYTES) as u64)).unwrap()
}

#[test]
fn writes_in_pieces_read_back_across_aligned_pages_and_a_split_tail() {
    let arena = create_arena(4);
    let _neighbours = [0, GRANULE_BYTES].map(|gap| arena.allocate(PAGE_BYTES / 2 - gap, 0).unwrap());
    let bytes: Vec<u8> = (0..2 * PAGE_BYTES + 10_001).map(|index| (index % 251) as u8).collect();
    let mut allocation = arena.allocate(bytes.len(), 1).unwrap();
    for (index, piece) in bytes.chunks(70_001).enumerate() {
        allocation.write(index * 70_001, piece);
    }
    let slices: Vec<_> = allocation.iter_slices().collect();
    let lengths: Vec<_> = slices.iter().map(|slice| slice.len()).collect();
    assert_eq!(lengths, [PAGE_BYTES, PAGE_BYTES, GRANULE_BYTES, 10_001 - GRANULE_BYTES]);
    assert!(slices[..2].iter().all(|slice| slice.as_ptr().addr() % PAGE_BYTES == 0));
    assert!(slices.concat() == bytes);
}

#[test]
fn evacuation_frees_a_page_and_keeps_the_content() {
    let arena = create_arena(2);
    let mut allocations: Vec<_> =
        (0..4).map(|tag| arena.allocate(PAGE_BYTES / 2 - 1, tag).unwrap()).collect();
    allocations.remove(1);
    allocations.remove(1);
    let bytes = vec![7; PAGE_BYTES / 2 - 1];
    allocations[0].write(0, &bytes);
    assert!(arena.allocate(PAGE_BYTES, 9).is_none());

    let page = arena.find_sparse_page(0).unwrap();
    let &[(extent, 0)] = &page.extents[..] else { panic!("expected the extent of the first allocation") };
    let mut evacuation = arena.begin_evacuation(page.index);
    assert!(!evacuation.move_extent(&mut allocations[1], extent, 0));
    assert!(evacuation.move_extent(&mut allocations[0], extent, 0));
    drop(evacuation);
    arena.allocate(PAGE_BYTES, 9).unwrap().write(0, &vec![0; PAGE_BYTES]);
    assert!(allocations[0].iter_slices().collect::<Vec<_>>().concat() == bytes);
}

#[test]
fn a_tail_of_nearly_a_page_is_sent_by_reference() {
    let arena = create_arena(8);
    for (byte_count, page_count) in [(MAX_TAIL_BYTES, 0), (2_000_000, 1), (3 << 20, 1), (4_000_000, 2)] {
        let allocation = arena.allocate(byte_count, 0).unwrap();
        assert_eq!(allocation.share_pages(), page_count);
        assert_eq!(allocation.iter_slices().map(<[u8]>::len).sum::<usize>(), byte_count);
    }
    assert_eq!(arena.free_bytes(), arena.capacity_bytes());
}

impl Arena {
    /// Counts the bytes with `value` in allocated and free memory. No other thread may use the arena.
    #[allow(unsafe_code, reason = "reads memory that no allocation owns")]
    pub(crate) fn count_bytes(&self, value: u8) -> usize {
        // SAFETY: the region is initialized, and nothing writes to it during this call.
        let memory = unsafe { std::slice::from_raw_parts(self.region.get_address(0), self.capacity_bytes()) };
        memory.iter().filter(|&&byte| byte == value).count()
    }
}

#[test]
fn sizes_outside_the_limits_are_refused() {
    assert!(matches!(Arena::new(ByteSize::mib(1)), Err(ArenaError::TooSmall(_))));
    assert!(matches!(Arena::new(ByteSize::pib(1)), Err(ArenaError::TooLarge { .. })));
}
