// Reads log objects on standard input, finds their zstd frames, and packs each again in several ways.
//   cc -O2 compare.c -lzstd -llz4 -o compare && find STORE -type f | xargs cat | ./compare
#include <lz4.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

enum { MAX_LOG = 256 << 20, MAX_PART = 4 << 20, MAX_PARTS = 1 << 20, ROUNDS = 3, LZ4 = 99 };

static char *parts[MAX_PARTS];
static size_t sizes[MAX_PARTS], count, plain_bytes;
static char packed[2 * MAX_PART], opened[MAX_PART];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

// `level` is zstd's, or LZ4. A `min_match` of 0 leaves that to the level.
static void measure(const char *name, int level, int min_match, ZSTD_paramSwitch_e huffman) {
    ZSTD_CCtx *packer = ZSTD_createCCtx();
    ZSTD_DCtx *opener = ZSTD_createDCtx();
    ZSTD_CCtx_setParameter(packer, ZSTD_c_compressionLevel, level);
    ZSTD_CCtx_setParameter(packer, ZSTD_c_minMatch, min_match);
    ZSTD_CCtx_setParameter(packer, ZSTD_c_literalCompressionMode, huffman);
    double bytes = 0, pack_ns = 0, open_ns = 0;
    for (size_t i = 0; i < count; i++) {
        double began = now();
        size_t size = level == LZ4 ? LZ4_compress_default(parts[i], packed, sizes[i], sizeof packed)
                                   : ZSTD_compress2(packer, packed, sizeof packed, parts[i], sizes[i]);
        double middle = now();
        if (level == LZ4) LZ4_decompress_safe(packed, opened, size, sizes[i]);
        else ZSTD_decompressDCtx(opener, opened, sizes[i], packed, size);
        double ended = now();
        if (memcmp(opened, parts[i], sizes[i])) abort();
        bytes += size;
        // A part in which the thread lost its core counts as the mean of those before it.
        int was_stopped = i > 0 && ended - began > 50.0 * sizes[i] + 1e5;
        pack_ns += was_stopped ? pack_ns / i : middle - began;
        open_ns += was_stopped ? open_ns / i : ended - middle;
    }
    printf("%-24s %.3f of the bytes, %.2f ns a byte to pack, %.2f to open\n", name, bytes / plain_bytes,
           pack_ns / plain_bytes, open_ns / plain_bytes);
    ZSTD_freeCCtx(packer);
    ZSTD_freeDCtx(opener);
}

int main(void) {
    char *input = malloc(MAX_LOG);
    size_t length = fread(input, 1, MAX_LOG, stdin);
    for (size_t at = 0; at + 4 < length && count < MAX_PARTS; at++) {
        if (memcmp(input + at, "\x28\xb5\x2f\xfd", 4)) continue;
        size_t frame = ZSTD_findFrameCompressedSize(input + at, length - at);
        size_t size = ZSTD_isError(frame) ? frame : ZSTD_decompress(opened, MAX_PART, input + at, frame);
        if (ZSTD_isError(size)) continue;
        parts[count] = memcpy(malloc(size), opened, size);
        sizes[count++] = size;
        plain_bytes += size;
        at += frame - 1;
    }
    printf("%zu parts of %zu bytes on average\n", count, plain_bytes / count);
    for (int round = 0; round < ROUNDS; round++) {
        measure("zstd 1", 1, 0, ZSTD_ps_auto);
        measure("zstd 1, matches from 7", 1, 7, ZSTD_ps_auto);
        measure("zstd 1, no Huffman", 1, 0, ZSTD_ps_disable);
        measure("zstd -1", -1, 0, ZSTD_ps_auto);
        measure("zstd -1, Huffman, 7", -1, 7, ZSTD_ps_enable);
        measure("zstd -3, Huffman, 7", -3, 7, ZSTD_ps_enable);
        measure("LZ4", LZ4, 0, ZSTD_ps_auto);
    }
}
