#include "validator/feed/fetches.h"

namespace pledger::validator {
namespace {

using protocol::Fetch;

// Past these a call is answered `missing`, so a slow disk builds no queue.
constexpr size_t kMostRowReads = 256;
constexpr size_t kMostHeldFetches = 32'000;

protocol::Fetched look_up(const store::CacheView& view, const Fetch& call) {
  protocol::Fetched fetched{view.first, view.end};
  auto siblings = view.siblings(call.position, levels_of(call.kind));
  if (!siblings) return fetched;
  if (call.kind == Fetch::Kind::row) {
    auto row = view.row(call.position);
    if (!row) return fetched;
    fetched.row = std::move(*row);
  }
  fetched.siblings = std::move(*siblings);
  return fetched;
}

}  // namespace

void Fetches::fetch(const Fetch& call, Instant arrived, Done done) {
  Loop& loop = context_.threads.feed_loop;
  const auto open = std::make_shared<Open>(Open{call, std::move(done)});
  const bool is_row = call.kind == Fetch::Kind::row;
  const Instant due = arrived + (is_row ? protocol::kRowReplyDelay : protocol::kLongestPathHold);
  open->deadline =
      loop.start_timer(std::max(due - loop.now(), Duration{}), [this, open] { finish(open); });
  if (call.position < cache_.view()->end) return read({open});
  if (held_.size() < kMostHeldFetches) held_.emplace(call.position, open);
}

void Fetches::read_held() {
  std::vector<SharedOpen> due;
  while (!held_.empty() && held_.begin()->first < cache_.view()->end)
    due.push_back(held_.extract(held_.begin()).value().second);
  if (!due.empty()) read(std::move(due));
}

void Fetches::read(std::vector<SharedOpen> opens) {
  if (reads_ >= kMostRowReads) return;
  ++reads_;
  std::vector<Fetch> calls(opens.size());
  std::ranges::transform(opens, calls.begin(), &Open::call);
  auto look_all_up = [view = cache_.view(), calls = std::move(calls)] {
    std::vector<protocol::Fetched> found(calls.size());
    std::ranges::transform(calls, found.begin(), std::bind_front(look_up, std::cref(*view)));
    return found;
  };
  offload(context_.threads.rows, context_.threads.feed_loop, std::move(look_all_up),
          [this, opens = std::move(opens)](std::vector<protocol::Fetched> found) {
            --reads_;
            for (auto next = found.begin(); const SharedOpen& open : opens) {
              open->found = std::move(*next++);
              if (open->call.kind == Fetch::Kind::path) finish(open);
            }
          });
}

void Fetches::finish(const SharedOpen& open) {
  if (!open->done) return;
  held_.erase({open->call.position, open});
  open->deadline.reset();
  if (!open->found) open->found = {cache_.view()->first, cache_.view()->end};
  context_.metrics.fetches.Increment();
  if (open->found->siblings.empty()) context_.metrics.fetches_missed.Increment();
  std::exchange(open->done, nullptr)(*open->found);
}

}  // namespace pledger::validator
