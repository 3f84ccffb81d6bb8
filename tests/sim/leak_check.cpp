#include "sim/leak_check.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sim/founding.h"

namespace pledger::sim {
namespace {

constexpr uint64_t kLeastPlanted = kUnit / 2;
constexpr uint64_t kMostPlanted = 64 * kUnit;

}  // namespace

void LeakCheck::plant(notes::Amount amount) {
  const auto cents = static_cast<uint64_t>(amount.cents);
  if (cents >= kLeastPlanted && cents <= kMostPlanted) cents_.insert(cents);
}

void LeakCheck::scan_for_refs(std::string_view text, std::string_view where) {
  if (memmem(text.data(), text.size(), kRefMark.data(), kRefMark.size()) == nullptr) return;
  report_.require(false, Promise::nothing_leaks, fmt::format("a reference is in {}", where));
}

void LeakCheck::scan_text(std::string_view text, std::string_view where) {
  scan_for_refs(absl::AsciiStrToUpper(std::string(text)), where);
  uint64_t number = 0;
  for (const char letter : text) {
    if (letter == '.' || letter == ',') continue;
    number = absl::ascii_isdigit(letter) ? number * 10 + (letter - '0') : 0;
    if (number >= kLeastPlanted && cents_.contains(number)) {
      report_.require(false, Promise::nothing_leaks, fmt::format("an amount is in {}", where));
    }
  }
}

void LeakCheck::scan_bytes(ByteView bytes, std::string_view where) {
  if (bytes.size() < sizeof(uint64_t)) return;
  scan_for_refs(as_text(bytes), where);
  for (size_t at = 0; at + sizeof(uint64_t) <= bytes.size(); ++at) {
    uint64_t number = 0;
    std::memcpy(&number, &bytes[at], sizeof number);
    if (number - kLeastPlanted <= kMostPlanted && cents_.contains(number)) {
      report_.require(false, Promise::nothing_leaks, fmt::format("an amount is in {}", where));
    }
  }
}

void LeakCheck::scan_disk(store::FileSystem& disk) {
  constexpr uint64_t kBadSectorBytes = 512;  // Only a file's first sector is ever bad.
  const std::vector<std::string> names = disk.list("").value();
  for (const std::string& name : names) {
    const auto file = disk.open(name, store::Open::read).value();
    const uint64_t size = file->size().value();
    const uint64_t first = file->read(0, size) ? 0 : std::min(size, kBadSectorBytes);
    if (first < size) scan_bytes(file->read(first, size - first).value(), "a validator's disk");
  }
}

}  // namespace pledger::sim
