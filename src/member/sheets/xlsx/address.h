// Where cells are on a sheet.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>
#include <vector>

namespace pledger::sheets::xlsx {

inline constexpr size_t kLastRow = 1 << 20;

struct Address {
  size_t column = 0;  // From 0.
  size_t row = 0;     // From 1.
  bool operator==(const Address&) const = default;
};

struct Range {
  Address first;
  Address last;
};

// Such as "AB7", in either case.
std::optional<Address> parse_address(std::string_view text);
// Such as "A2:C9", "A2", "A:C" or "2:9".
std::optional<Range> parse_range(std::string_view text);

// Keeps the items whose `range` includes the present row, as a sheet is read from top to bottom.
template <class Item>
class Sweep {
 public:
  // `items` are sorted by their first rows, and must outlive this.
  explicit Sweep(const std::vector<Item>& items) : next_(items.begin()), end_(items.end()) {}

  const std::vector<const Item*>& at(size_t row) {
    for (; next_ != end_ && next_->range.first.row <= row; ++next_) open_.push_back(&*next_);
    std::erase_if(open_, [&](const Item* item) { return item->range.last.row < row; });
    return open_;
  }

 private:
  typename std::vector<Item>::const_iterator next_;
  typename std::vector<Item>::const_iterator end_;
  std::vector<const Item*> open_;
};

}  // namespace pledger::sheets::xlsx
