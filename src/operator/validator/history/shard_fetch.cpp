#include "validator/history/shard_fetch.h"

#include <fmt/format.h>

#include "crypto/random.h"
#include "store/coded/coded_folders.h"
#include "validator/batches/regions.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxRequestedBytes = 2 << 20;
// Both are on top of the round trip to the farthest holder that is awaited.
constexpr Duration kHedgeAfter = 200ms;
constexpr Duration kGiveUpAfter = 1500ms;  // A relay waits little longer for its reader.
constexpr Duration kAvoidFor = 2s;

}  // namespace

// A reply to an earlier start of this validator must not match a request of this one.
ShardFetch::ShardFetch(Context& context, ShardServer& own, KnownLeader leader)
    : context_(context),
      own_(own),
      leader_(std::move(leader)),
      next_request_(crypto::random<uint64_t>()) {}

void ShardFetch::fetch(const store::Segment& segment, const store::Stripes& stripes, Done done) {
  auto job = std::make_shared<Job>(segment.plan, label_of(segment, 0));
  for (const store::Stripes& some : store::chunks_of(stripes)) job->chunks.push_back({some});
  job->done = std::move(done);
  waiting_.push_back(std::move(job));
  start_more();
}

void ShardFetch::start_more() {
  while (!waiting_.empty() && requested_bytes_ < kMaxRequestedBytes) {
    const std::shared_ptr<Job> job = waiting_.front();
    store::Chunk& chunk = job->chunks.at(job->started++);
    if (!job->done || job->started == job->chunks.size()) waiting_.pop_front();
    if (!job->done) continue;
    const Instant now = context_.now();
    const auto request =
        requests_
            .emplace(next_request_++, Request{job, &chunk, rank_holders(job->plan), {}, now, now})
            .first;
    requested_bytes_ += job->plan.needed * request->second.shard_bytes();
    ask_more(request, job->plan.needed);
  }
}

void ShardFetch::blocks_were_wrong() { first_holder_ = any_of(context_.validators()->members()); }

// Those that a recovery has named as returning count as joiners, but have kept their shards.
std::vector<ValidatorId> ShardFetch::reachable_holders() const {
  std::vector<ValidatorId> holders = context_.reachable_peers();
  holders.push_back(context_.self());
  const ledger::SignedUpdate* link = context_.validators()->last_recovery();
  if (link == nullptr) return holders;
  for (const ValidatorId id : link->update.members) {
    if (id != context_.self() && context_.phase_of(id) == ledger::Phase::joining &&
        context_.transport.reaches(id)) {
      holders.push_back(id);
    }
  }
  return holders;
}

// The nearest regions first, and at random in each, which spreads the load. Every commit crosses
// the leader's link, so it comes late. While it looks for a holder of wrong blocks, nearness must
// not bring the same ones back.
std::vector<ValidatorId> ShardFetch::rank_holders(const store::SegmentPlan& plan) const {
  std::vector<ValidatorId> holders = reachable_holders();
  std::erase_if(holders, [&](ValidatorId holder) { return !plan.shard_of(holder); });
  if (holders.empty()) return holders;
  std::ranges::rotate(holders,
                      std::ranges::lower_bound(holders, first_holder_.value_or(any_of(holders))));
  if (!first_holder_) {
    const Duration width = width_of_region(context_);
    std::ranges::stable_sort(holders, std::greater(), [&](ValidatorId holder) {
      return context_.distances.to(holder).value_or(Distances::kLongest) / width;
    });
  }
  const Instant now = context_.now();
  const std::optional<ValidatorId> leader = leader_();
  std::ranges::stable_sort(holders, {}, [&](ValidatorId holder) {
    const auto avoided = avoided_until_.find(holder);
    if (avoided != avoided_until_.end() && avoided->second > now) return 0;
    if (holder == context_.self()) return 3;
    return holder == leader ? 1 : 2;
  });
  return holders;
}

void ShardFetch::ask_more(Requests::iterator request, size_t count) {
  auto& [job, chunk, unasked, awaited, heard_at, hedged_at] = request->second;
  if (unasked.size() + awaited.size() < request->second.lacking()) return end(request);
  for (; count > 0 && !unasked.empty(); --count, unasked.pop_back()) {
    ask(request, awaited.emplace_back(unasked.back()));
  }
}

void ShardFetch::ask(Requests::iterator request, ValidatorId holder) {
  BlocksWanted wanted{request->first, request->second.job->label, request->second.chunk->stripes};
  wanted.label.holder = holder;
  if (holder != context_.self()) return context_.send(holder, wanted);
  own_.read(wanted, lifetime_.guard(std::bind_front(&ShardFetch::receive, this, holder)));
}

void ShardFetch::receive(ValidatorId from, BlocksCopy copy) {
  // What was asked of this holder later is queued behind this reply, and so is not late.
  for (auto later = requests_.upper_bound(copy.request); later != requests_.end(); ++later) {
    Request& request = later->second;
    if (std::ranges::count(request.awaited, from) == 0 || copy.blocks.empty()) continue;
    request.heard_at = request.hedged_at = context_.now();
  }
  const auto found = requests_.find(copy.request);
  if (found == requests_.end() || std::erase(found->second.awaited, from) == 0) return;
  Request& request = found->second;
  if (copy.blocks.size() == request.shard_bytes()) {
    request.heard_at = request.hedged_at = context_.now();
    request.chunk->numbers.push_back(request.job->plan.shard_of(from).value());
    request.chunk->blocks.push_back(std::move(copy.blocks));
    if (request.lacking() == 0) end(found);
  } else {
    avoided_until_[from] = context_.now() + kAvoidFor;
    ask_more(found, 1);
  }
  start_more();
}

void ShardFetch::tick() {
  const Instant now = context_.now();
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    Duration round_trip{};
    for (const ValidatorId holder : request->second.awaited)
      round_trip = std::max(round_trip, context_.distances.to(holder).value_or(0s));
    if (now - request->second.heard_at > kGiveUpAfter + round_trip) {
      end(request);
    } else if (now - request->second.hedged_at > kHedgeAfter + round_trip) {
      hedge(request);
    }
  }
  start_more();
}

// Others are asked in place of those who are late. With no others, the late are asked again.
void ShardFetch::hedge(Requests::iterator request) {
  const Instant now = request->second.hedged_at = context_.now();
  const size_t lacking = request->second.lacking();
  for (const ValidatorId late : request->second.awaited) {
    avoided_until_[late] = now + kAvoidFor;
    if (request->second.unasked.size() < lacking) ask(request, late);
  }
  ask_more(request, lacking);
}

// The job fails if its chunk is not whole.
void ShardFetch::end(Requests::iterator request) {
  const Request ended = std::move(requests_.extract(request).mapped());
  Job& job = *ended.job;
  PLEDGER_CHECK(requested_bytes_ >= job.plan.needed * ended.shard_bytes());
  requested_bytes_ -= job.plan.needed * ended.shard_bytes();
  const bool is_whole = ended.lacking() == 0;
  if (!job.done || (is_whole && ++job.finished < job.chunks.size())) return;
  Result<std::vector<store::Chunk>> result =
      fail(store::kTooFewShards, fmt::format("fewer than {} validators give their shards of seals "
                                             "{} to {}",
                                             job.plan.needed, job.plan.first, job.plan.last));
  if (is_whole) result = std::move(job.chunks);
  context_.threads.loop.post(
      lifetime_.guard([done = std::exchange(job.done, nullptr),
                       result = std::move(result)]() mutable { done(std::move(result)); }));
}

}  // namespace pledger::validator
