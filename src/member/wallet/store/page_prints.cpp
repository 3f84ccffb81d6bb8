#include "wallet/store/page_prints.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/descriptor.h"
#include "wallet/store/pages.h"

namespace pledger::wallet {
namespace {

constexpr size_t kPrintBytes = 6;
constexpr uint64_t kPrintMask = (uint64_t{1} << 8 * kPrintBytes) - 1;
constexpr size_t kPrintAt = kPageBytes - 32;
constexpr size_t kLabelAt = kPageBytes - 2 * kPrintBytes;
// Reading so few pages costs no more than opening another file.
constexpr size_t kMostPagesWithNoFile = 64;
constexpr size_t kPrintsInABlock = 4096 / sizeof(Print);

struct Label {
  uint64_t sum = 0;
  uint64_t other = 0;
};

uint64_t six_bytes_at(ByteView page, size_t offset) {
  uint64_t number = 0;
  for (const uint8_t byte : page.subspan(offset, kPrintBytes)) number = number << 8 | byte;
  return number;
}

Label label_of(ByteView page) {
  return {six_bytes_at(page, kLabelAt), six_bytes_at(page, kLabelAt + kPrintBytes)};
}

Bytes with_label(ByteView page, const Label& label) {
  Bytes copy = to_bytes(page);
  auto next = copy.begin() + kLabelAt;
  for (const uint64_t number : {label.sum, label.other}) {
    for (size_t left = kPrintBytes; left-- > 0;) *next++ = static_cast<uint8_t>(number >> 8 * left);
  }
  return copy;
}

uint64_t check_of(uint64_t sum, Print first_page) { return ~(sum ^ first_page) & kPrintMask; }

std::optional<uint64_t> sum_in(ByteView first_page) {
  if (first_page.size() < kPageBytes) return std::nullopt;
  const Label label = label_of(first_page);
  if (label.other != check_of(label.sum, print_of(first_page))) return std::nullopt;
  return label.sum;
}

// Each print is weighted by its page's number, so that two which change places change the sum.
uint64_t sum_after(uint64_t sum, uint32_t number, Print before, Print after) {
  return (sum + (after - before) * (2 * uint64_t{number} + 1)) & kPrintMask;
}

}  // namespace

Print print_of(ByteView page) { return six_bytes_at(page, kPrintAt); }

void PagePrints::keep_beside(const std::filesystem::path& store) {
  file_ = std::filesystem::absolute(store).concat("-prints");
}

bool PagePrints::load_saved(ByteView first_page) {
  const std::optional<uint64_t> sum = sum_in(first_page);
  const Bytes saved = sum && !file_.empty() ? read_file(file_).value_or(Bytes()) : Bytes();
  for (uint32_t number = 1; number <= saved.size() / sizeof(Print); ++number) {
    Print print = 0;
    std::memcpy(&print, &saved[(number - 1) * sizeof print], sizeof print);
    set(number, print & kPrintMask);
  }
  is_saved_ = !prints_.empty() && sum_ == sum;
  if (!is_saved_) note_truncation(0);
  return is_saved_;
}

Result<bool> PagePrints::load_from(const NextPart& next) {
  std::optional<uint64_t> sum;
  for (uint32_t number = 1;;) {
    Result<ByteView> part = next();
    PLEDGER_TRY(part);
    if (part->empty()) break;
    for (; part->size() >= kPageBytes; part = part->subspan(kPageBytes)) {
      const ByteView page = part->first(kPageBytes);
      if (number == 1) sum = sum_in(page);
      const bool is_of_unfinished_checkpoint = number > 1 && label_of(page).sum == sum;
      set(number++, is_of_unfinished_checkpoint ? label_of(page).other : print_of(page));
    }
  }
  if (sum == sum_) save();
  return sum.value_or(sum_) == sum_;
}

bool PagePrints::is_current(ByteView page, uint32_t number) const {
  return print_of(page) == print_at(number);
}

Bytes PagePrints::labelled(ByteView page, uint32_t number) {
  written_[number] = print_of(page);
  if (number > 1) return with_label(page, {sum_, print_at(number)});
  uint64_t sum = sum_;
  for (const auto& [each, print] : written_) sum = sum_after(sum, each, print_at(each), print);
  return with_label(page, {sum, check_of(sum, print_of(page))});
}

void PagePrints::finish_checkpoint() {
  for (const auto& [number, print] : written_) set(number, print);
  save();
  written_.clear();
}

void PagePrints::note_write(ByteView page, uint32_t number) {
  set(number, print_of(page));
  is_saved_ = false;
}

void PagePrints::note_truncation(size_t pages) {
  for (; prints_.size() > pages; prints_.pop_back()) {
    set(static_cast<uint32_t>(prints_.size()), 0);
    is_saved_ = false;
  }
  std::erase_if(written_, [&](const auto& page) { return page.first > pages; });
}

Print PagePrints::print_at(uint32_t number) const {
  return number <= prints_.size() ? prints_[number - 1] : 0;
}

void PagePrints::set(uint32_t number, Print print) {
  if (number > prints_.size()) prints_.resize(number);
  sum_ = sum_after(sum_, number, std::exchange(prints_[number - 1], print), print);
}

// A failure costs only time, at the next opening.
void PagePrints::save() {
  if (file_.empty() || prints_.size() <= kMostPagesWithNoFile) return;
  const int flags = O_WRONLY | O_CREAT | O_CLOEXEC | (is_saved_ ? 0 : O_TRUNC);
  const Descriptor file(::open(file_.c_str(), flags, S_IRUSR | S_IWUSR));
  const auto write = [&](size_t first, size_t most) {
    const size_t bytes = std::min(most, prints_.size() - first) * sizeof(Print);
    const auto offset = static_cast<off_t>(first * sizeof(Print));
    return std::cmp_equal(::pwrite(file.get(), &prints_[first], bytes, offset), bytes);
  };
  if (!is_saved_) {
    is_saved_ = write(0, prints_.size());
    return;
  }
  for (auto page = written_.begin(); is_saved_ && page != written_.end();) {
    const size_t first = (page->first - 1) / kPrintsInABlock * kPrintsInABlock;
    is_saved_ = write(first, kPrintsInABlock);
    page = written_.upper_bound(static_cast<uint32_t>(first + kPrintsInABlock));
  }
}

}  // namespace pledger::wallet
