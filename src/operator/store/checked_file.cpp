#include "store/checked_file.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <isa-l/crc.h>

#include <limits>

#include "store/names.h"

#include "base/check.h"

namespace pledger::store {

Checksum checksum_of(ByteView bytes, uint64_t context) {
  return checksum_of_portions({&bytes, 1}, context);
}

Checksum checksum_of_portions(std::span<const ByteView> portions, uint64_t context) {
  Checksum sum = crc32_iscsi(reinterpret_cast<uint8_t*>(&context), sizeof context, ~0U);
  for (const ByteView portion : portions) {
    PLEDGER_CHECK(portion.size() <= std::numeric_limits<int>::max());
    sum = crc32_iscsi(const_cast<uint8_t*>(portion.data()), static_cast<int>(portion.size()), sum);
  }
  return ~sum;
}

Bytes with_checksum(Bytes bytes, uint64_t context) {
  append_encoded(bytes, checksum_of(bytes, context));
  return bytes;
}

std::optional<ByteView> without_checksum(ByteView bytes, uint64_t context) {
  if (bytes.size() < sizeof(Checksum)) return {};
  const ByteView content = bytes.first(bytes.size() - sizeof(Checksum));
  if (decode<Checksum>(bytes.subspan(content.size())) != checksum_of(content, context)) return {};
  return content;
}

std::string numbered_name(std::string_view prefix, uint64_t number) {
  return fmt::format("{}{:0{}}", prefix, number, kNumberDigits);
}

Result<std::vector<std::string>> list_own(FileSystem& disk, std::string_view prefix) {
  auto names = disk.list(prefix);
  if (names) std::erase_if(*names, [](const std::string& name) { return !is_stores_name(name); });
  return names;
}

Result<std::vector<uint64_t>> list_numbers(FileSystem& disk, std::string_view prefix) {
  const auto names = list_own(disk, prefix);
  PLEDGER_TRY(names);
  std::vector<uint64_t> numbers;
  for (const std::string& name : *names) {
    uint64_t number = 0;
    const bool numeric = absl::SimpleAtoi(name.substr(prefix.size()), &number);
    if (numeric && name == numbered_name(prefix, number)) numbers.push_back(number);
  }
  return numbers;
}

tl::unexpected<Error> damaged(const std::string& what) {
  return fail(kDamaged, what + " is damaged");
}

bool is_lost(const Error& error) { return error.code == kDamaged || error.code == kNotFound; }

Bytes slice_of(ByteView whole, uint64_t offset, size_t size) {
  const ByteView rest = whole.subspan(std::min(offset, whole.size()));
  return to_bytes(rest.first(std::min(size, rest.size())));
}

Result<Bytes> read_whole(FileSystem& disk, const std::string& name) {
  const auto file = disk.open(name, Open::read);
  PLEDGER_TRY(file);
  return (*file)->size().and_then([&](uint64_t size) { return (*file)->read(0, size); });
}

Result<Bytes> read_range(FileSystem& disk, const std::string& name, uint64_t offset, size_t size) {
  return disk.open(name, Open::read).and_then([&](const auto& file) {
    return file->read(offset, size);
  });
}

Result<> replace_whole(FileSystem& disk, const std::string& name, ByteView content) {
  const std::string draft = "draft-" + name;
  const auto file = disk.open(draft, Open::create);
  PLEDGER_TRY(file);
  if (auto written = (*file)->write_bulk(0, {&content, 1}); !written) {
    PLEDGER_TRY(disk.remove(draft));
    return written;
  }
  PLEDGER_TRY((*file)->sync());
  PLEDGER_TRY(disk.rename(draft, name));
  return disk.sync_names();
}

Result<> remove_all(FileSystem& disk, std::string_view prefix) {
  const auto names = list_own(disk, prefix);
  PLEDGER_TRY(names);
  for (const std::string& name : *names) PLEDGER_TRY(disk.remove(name));
  return disk.sync_names();
}

}  // namespace pledger::store
