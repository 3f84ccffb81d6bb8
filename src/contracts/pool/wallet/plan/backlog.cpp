#include "contracts/pool/wallet/plan/backlog.h"

#include <algorithm>
#include <utility>

namespace pledger::wallet::plan {
namespace {

constexpr size_t kFlood = 128;       // Arrivals at once, among which there may be a file.
constexpr size_t kRowsOfAFile = 16;  // Of those, from one clerk.

}  // namespace

Amount sum_of(const Wave& wave) {
  Amount sum;
  for (const Want& want : wave) sum += want.amount;
  return sum;
}

void Queue::push(const Want& want) {
  if (want.in_file) {
    push_to_file(want);
  } else {
    arrivals_.push_back(want);
  }
}

void Queue::push_to_file(Want want) {
  want.in_file = true;
  files_[want.lane].push_back(want);
  ++file_rows_;
}

Wave Queue::sort_arrivals(bool is_streaming) {
  Wave arrivals = std::exchange(arrivals_, {});
  if (!is_streaming && arrivals.size() >= kFlood) {
    std::map<uint64_t, size_t> rows;
    for (const Want& want : arrivals) ++rows[want.lane];
    const auto in_file = [&](const Want& want) { return rows[want.lane] >= kRowsOfAFile; };
    for (const Want& want : arrivals) {
      if (in_file(want)) push_to_file(want);
    }
    std::erase_if(arrivals, in_file);
  }
  singles_.insert(singles_.end(), arrivals.begin(), arrivals.end());
  return arrivals;
}

Wave Queue::take(bool of_files, size_t most) {
  Wave wave;
  for (most = std::min(most, size(of_files)); wave.size() < most;) {
    if (!of_files) {
      wave.push_back(singles_.front());
      singles_.pop_front();
      continue;
    }
    auto file = files_.upper_bound(last_lane_);
    if (file == files_.end()) file = files_.begin();
    last_lane_ = file->first;
    wave.push_back(file->second.front());
    file->second.pop_front();
    --file_rows_;
    if (file->second.empty()) files_.erase(file);
  }
  return wave;
}

void Queue::put_back(const Wave& wave) {
  Wave newest_first = wave;
  std::ranges::sort(newest_first, std::greater{}, &Want::ticket);
  for (const Want& want : newest_first) {
    (want.in_file ? files_[want.lane] : singles_).push_front(want);
    file_rows_ += want.in_file ? 1 : 0;
  }
}

void Backlog::admit(const Want& want, const Balances& stock) {
  change_ += want.change();
  const Side source = source_of(want.operation);
  if (most_on(source, spare(stock)) >= want.amount) return enqueue(want);
  deferred_.push_back(want);
  deferred_needs_ += want.needs();
}

void Backlog::promote_deferred(const Balances& stock) {
  while (!deferred_.empty() && covers(stock - queued_needs_, deferred_.front().needs())) {
    deferred_needs_ -= deferred_.front().needs();
    enqueue(deferred_.front());
    deferred_.pop_front();
  }
}

void Backlog::on_started(const Want& want) {
  change_ -= want.change();
  queued_needs_ -= want.needs();
}

void Backlog::enqueue(const Want& want) {
  queued_needs_ += want.needs();
  covered.push(want);
}

}  // namespace pledger::wallet::plan
