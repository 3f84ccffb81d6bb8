// AES-128 on single blocks, for tags and hints.
#pragma once

#include <cstddef>

namespace pledger::notes {

inline constexpr size_t kCipherBlockBytes = 16;

// `key` has the size of one block.
void encrypt_blocks(const void* key, const void* in, void* out, size_t blocks);

}  // namespace pledger::notes
