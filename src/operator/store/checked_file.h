// What the store's formats share: checksums, numbered names, and small files replaced whole.
#pragma once

#include "base/codec.h"
#include "store/file_system.h"

namespace pledger::store {

using Checksum = uint32_t;

// CRC-32C. `context` is where the bytes belong, so that right bytes in a wrong place fail too.
Checksum checksum_of(ByteView bytes, uint64_t context = 0);
Checksum checksum_of_portions(std::span<const ByteView> portions, uint64_t context);  // As one.

Bytes with_checksum(Bytes bytes, uint64_t context = 0);
std::optional<ByteView> without_checksum(ByteView bytes, uint64_t context = 0);

// These sort as their numbers do.
std::string numbered_name(std::string_view prefix, uint64_t number);
// The store's files whose names begin so, in order. An operator's files are left out.
Result<std::vector<std::string>> list_own(FileSystem& disk, std::string_view prefix);
// Of the files so named, in rising order.
Result<std::vector<uint64_t>> list_numbers(FileSystem& disk, std::string_view prefix);

tl::unexpected<Error> damaged(const std::string& what);
// Whether the error is that stored bytes are missing or wrong, not that they are out of reach.
bool is_lost(const Error& error);

// Fewer bytes where `whole` ends.
Bytes slice_of(ByteView whole, uint64_t offset, size_t size);

Result<Bytes> read_whole(FileSystem& disk, const std::string& name);
Result<Bytes> read_range(FileSystem& disk, const std::string& name, uint64_t offset, size_t size);
// Atomic and durable.
Result<> replace_whole(FileSystem& disk, const std::string& name, ByteView content);
// Of what `list_own` gives. Durable.
Result<> remove_all(FileSystem& disk, std::string_view prefix);

template <class T>
Result<> save_checked(FileSystem& disk, const std::string& name, uint8_t version, const T& value) {
  return replace_whole(disk, name, with_checksum(encode_versioned(version, value)));
}

template <class T>
Result<T> load_checked(FileSystem& disk, const std::string& name, uint8_t version) {
  const auto bytes = read_whole(disk, name);
  PLEDGER_TRY(bytes);
  const auto content = without_checksum(*bytes);
  if (!content) return damaged(name);
  return decode_versioned<T>(version, *content);
}

}  // namespace pledger::store
