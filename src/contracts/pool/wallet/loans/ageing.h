// Outstanding principal by how long it is overdue, and by the week in which it falls due.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {

inline constexpr std::array<std::string_view, 5> kAges{"current", "1-30", "31-60", "61-90",
                                                       "over-90"};

// An index of kAges.
constexpr size_t age_of(int days_overdue) {
  return std::min(size_t(days_overdue + 29) / 30, kAges.size() - 1);
}

struct Ageing {
  static constexpr int kWeeks = 13;

  struct Tally {
    Amount outstanding;
    uint64_t count = 0;

    void add(Amount more) {
      outstanding += more;
      ++count;
    }
  };
  struct Line {
    MemberId member = 0;
    std::array<Tally, kAges.size()> ages{};
    Amount overdue;
  };

  Date today;  // The weeks count from it.
  Date first_due =
      today;  // West of UTC, a loan that was due the day before may not be overdue yet.
  Line total{};
  std::vector<Line> lines{};
  std::array<Tally, kWeeks> weeks{};
  absl::flat_hash_map<MemberId, size_t> indexes{};  // In `lines`, until those are sorted.
  size_t latest = 0;                                // Most loans follow another of their line.

  // `day` is today in the loan's own calendar.
  void add(MemberId member, Amount outstanding, std::optional<Date> due, Date day) {
    if (lines.empty() || lines[latest].member != member) {
      latest = indexes.try_emplace(member, lines.size()).first->second;
      if (latest == lines.size()) lines.push_back({member});
    }
    const size_t age = age_of(days_overdue(due, day));
    for (Line* line : {&total, &lines[latest]}) {
      line->ages.at(age).add(outstanding);
      if (age > 0) line->overdue += outstanding;
    }
    if (!due || age > 0 || *due - today >= 7 * kWeeks) return;
    first_due = std::min(first_due, *due);
    weeks.at(std::max(0, *due - today) / 7).add(outstanding);
  }
};

}  // namespace pledger::pool
