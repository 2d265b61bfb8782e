//! Nearly all of a table's time goes in waiting for memory, so it asks for many lines at once.

/// Starts loading a value's cache line. Unlike a load, this holds up no later instruction.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).addr());
}

/// The address need not be valid.
#[inline(always)]
pub fn prefetch_address(address: usize) {
    let address = std::ptr::without_provenance::<u8>(address);
    // SAFETY: every x86-64 processor has the instruction, and it changes nothing.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    // SAFETY: likewise.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _ = address;
}
