//! Computes the item offsets of a compacted page, which is most of the redo of a prune record.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrayvec::ArrayVec;

use super::{LinePointer, MAX_ITEMS};

/// The storage ranges of consecutive items that are already adjacent, and so move together.
pub(super) type Runs = ArrayVec<Range<u16>, { MAX_ITEMS + 1 }>;

/// Gives the items new offsets from `special` down, and lists their old storage in `runs`, of
/// which the first does not move. Returns the items' total length.
pub(super) fn assign_offsets(pointers: &mut [[u8; 4]], special: usize, runs: &mut Runs) -> usize {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the CPU supports AVX-512, as checked above.
        return unsafe { assign_offsets_with_avx512(pointers, special, runs) };
    }
    assign_offsets_sequentially(pointers, special, runs)
}

#[inline(never)]
fn assign_offsets_sequentially(pointers: &mut [[u8; 4]], special: usize, runs: &mut Runs) -> usize {
    let (mut run_start, mut run_end, mut upper) = (special, special, special);
    for slot in pointers {
        let pointer = LinePointer(u32::from_le_bytes(*slot));
        let (offset, length) = (pointer.get_offset(), pointer.get_padded_length());
        // Pointers without storage are scattered, so a branch on them would often be mispredicted.
        let start = select_unpredictable(length == 0, run_start, offset);
        if start + length != run_start {
            runs.push(run_start as u16..run_end as u16);
            run_end = start + length;
        }
        run_start = start;
        upper = upper.wrapping_sub(length);
        *slot =
            select_unpredictable(length == 0, pointer, pointer.with_offset(upper)).0.to_le_bytes();
    }
    runs.push(run_start as u16..run_end as u16);
    special.wrapping_sub(upper)
}

/// Takes 16 pointers at a time. A run ends where the distance that an item moves changes.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn assign_offsets_with_avx512(pointers: &mut [[u8; 4]], special: usize, runs: &mut Runs) -> usize {
    use std::arch::x86_64::*;
    let broadcast_value = |value: i32| _mm512_set1_epi32(value);
    let broadcast_lane = |vector, lane| _mm512_permutexvar_epi32(broadcast_value(lane), vector);
    let get_lane = |vector, lane| _mm512_cvtsi512_si32(broadcast_lane(vector, lane));
    let (zeros, offset_mask) =
        (broadcast_value(0), broadcast_value(LinePointer::OFFSET_MASK as i32));
    let (mut upper, mut run_distance) = (broadcast_value(special as i32), zeros);
    let mut run_end = special as u16;
    for chunk in pointers.chunks_mut(16) {
        // SAFETY: the mask selects only the elements of `chunk`.
        let old = unsafe {
            _mm512_maskz_loadu_epi32(u16::MAX >> (16 - chunk.len()), chunk.as_ptr().cast())
        };
        let lengths = _mm512_add_epi32(_mm512_srli_epi32::<17>(old), broadcast_value(7));
        let lengths = _mm512_and_si512(lengths, broadcast_value(!7));
        let mut sums = _mm512_add_epi32(lengths, _mm512_alignr_epi32::<15>(lengths, zeros));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zeros));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zeros));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zeros));
        let offsets = _mm512_sub_epi32(upper, sums);
        upper = broadcast_lane(offsets, 15);
        let new = _mm512_or_si512(
            _mm512_andnot_si512(offset_mask, old),
            _mm512_and_si512(offset_mask, offsets),
        );
        let mut stored_lanes = _mm512_test_epi32_mask(lengths, lengths);
        // SAFETY: a lane outside `chunk` has length 0, so the mask does not select it.
        unsafe { _mm512_mask_storeu_epi32(chunk.as_mut_ptr().cast(), stored_lanes, new) };

        let distances = _mm512_sub_epi32(offsets, _mm512_and_si512(offset_mask, old));
        let ends = _mm512_add_epi32(offsets, lengths);
        while let lanes @ 1.. = _mm512_mask_cmpneq_epi32_mask(stored_lanes, distances, run_distance)
        {
            let lane = lanes.trailing_zeros() as i32;
            runs.push(get_lane(_mm512_sub_epi32(ends, run_distance), lane) as u16..run_end);
            run_end = get_lane(_mm512_sub_epi32(ends, distances), lane) as u16;
            run_distance = broadcast_lane(distances, lane);
            stored_lanes &= u16::MAX << lane;
        }
    }
    runs.push(get_lane(_mm512_sub_epi32(upper, run_distance), 0) as u16..run_end);
    (special as i32 - get_lane(upper, 0)) as usize
}

#[cfg(test)]
mod tests {
    use surgepage_format::{PAGE_SIZE, mix_bits};

    use super::*;

    #[test]
    fn selected_implementation_equals_the_sequential_one() {
        for seed in 0..2000 {
            let mut offset = PAGE_SIZE;
            let mut pointers = Vec::from_iter((0..seed % 100).map(|index| {
                let random = mix_bits(seed << 8 | index) as usize;
                let length = 1 + random % 72;
                offset -= length.next_multiple_of(8);
                let is_pruned = (random >> 32).is_multiple_of(5);
                let pointer = LinePointer::for_item(offset, length);
                if is_pruned { LinePointer::for_redirect(7) } else { pointer }.0.to_le_bytes()
            }));
            pointers.rotate_left((seed / 100).min(seed % 100) as usize);
            let [actual, expected] = [assign_offsets, assign_offsets_sequentially].map(|assign| {
                let (mut pointers, mut runs) = (pointers.clone(), Runs::new());
                (assign(&mut pointers, PAGE_SIZE, &mut runs), pointers, runs)
            });
            assert_eq!(actual, expected, "seed {seed}");
        }
    }
}
