#include "validator/repair/remaking.h"

#include <spdlog/spdlog.h>

#include "validator/repair/spent_check.h"

namespace pledger::validator {
namespace {

constexpr Duration kRemakingTickGap = 50ms;
constexpr Duration kHeadsGap = 1s;
constexpr Duration kOwnDiskGap = 3s;
constexpr Duration kProgressGap = 10s;
constexpr size_t kSealsInStep = 1024;
constexpr size_t kSealBytesInStep = 4 << 20;

}  // namespace

Remaking::Remaking(Context& context, Start start, ShardServer& shard_server,
                   Callback<Result<>> done)
    : context_(context),
      start_(std::move(start)),
      done_(std::move(done)),
      remake_(std::make_shared<store::LedgerRemake>(
          context.disk, context.rules.ledger(), context.setup.policy.sizes,
          ledger::filler_rule_of(context.setup.genesis->charter), start_.record)),
      fetch_(context, shard_server, [] { return std::nullopt; }),
      keeper_(context, start_.stored, start_.record.coded, fetch_,
              {[] {}, [](ledger::SealNumber) {}}),
      reader_(context, {start_.stored, &start_.stored->archive()}, keeper_, fetch_,
              [this](ledger::SealNumber number) {
                if (number > start_.record.coded.through) seal_repair_.report(number);
              }),
      joiner_(context),
      seal_repair_(
          context, {start_.stored, &start_.stored->archive()},
          [&record = start_.record] {
            return SealRepair::Span{record.coded.through, record.seal - 1};
          },
          [](ledger::SealNumber) {}),
      body_refusal_(context),
      ticker_(context.threads.loop, [this] { tick(); }) {
  ticker_.ring_soon();
}

void Remaking::receive(ValidatorId from, Message message) {
  if (auto* blocks = std::get_if<BlocksCopy>(&message)) {
    fetch_.receive(from, std::move(*blocks));
  } else if (auto* segments = std::get_if<SegmentCopies>(&message)) {
    keeper_.receive(std::move(*segments));
  } else if (auto* copies = std::get_if<SealCopies>(&message)) {
    if (copies->first == kHeadWanted.first && copies->last > start_.head) further_.insert(from);
    if (further_.size() >= vouchers_needed(context_))
      give_way("enough peers can vouch for a snapshot");
    if (done_ && seal_repair_.awaits(*copies)) seal_repair_.receive(from, std::move(*copies));
  } else if (const auto* fragment = std::get_if<Fragment>(&message)) {
    seal_repair_.hearing_from(from);
    if (auto whole = joiner_.add(from, *fragment)) receive(from, std::move(*whole));
  }
}

// After a read that gives nothing, the next tick tries again.
void Remaking::read() {
  if (!done_ || std::exchange(is_working_, true)) return;
  const size_t count = std::min<uint64_t>(kSealsInStep, start_.record.seal - next_);
  reader_.read({next_, count, std::nullopt, kSealBytesInStep},
               lifetime_.guard([this](std::vector<ledger::SealFiles> seals) {
                 is_working_ = done_ && !seals.empty();
                 if (is_working_) absorb(std::move(seals));
               }));
}

void Remaking::absorb(std::vector<ledger::SealFiles> seals) {
  next_ += seals.size();
  offload(
      context_.threads.replay, context_.threads.loop,
      [remake = remake_, seals = std::move(seals)]() -> Result<> {
        for (const ledger::SealFiles& files : seals) PLEDGER_TRY(remake->absorb(files));
        return {};
      },
      lifetime_.guard([this](Result<> absorbed) {
        is_working_ = false;
        if (!absorbed) return end(std::move(absorbed));
        if (next_ < start_.record.seal) return read();
        spdlog::info("the nullifiers are made again, and match seal {}", start_.record.seal);
        end({});
      }));
}

void Remaking::look_at_own_disk() {
  if (context_.now() < look_at_ || std::exchange(is_looking_, true)) return;
  offload(
      context_.threads.readers, context_.threads.loop,
      [stored = start_.stored, head = start_.head] { return stored->can_pass(head); },
      lifetime_.guard([this, began = context_.now()](bool can_pass) {
        is_looking_ = false;
        look_at_ = context_.now() + kOwnDiskGap + (context_.now() - began);
        if (can_pass) give_way("what could not be read can be read again");
      }));
}

void Remaking::give_way(std::string_view reason) {
  if (done_) spdlog::info("{}, so the nullifiers need not be made again", reason);
  end({});
}

void Remaking::end(Result<> result) {
  if (done_) std::exchange(done_, nullptr)(std::move(result));
}

void Remaking::tick() {
  const Instant now = context_.now();
  ticker_.ring_by(now + kRemakingTickGap);
  if (now >= report_at_) {
    report_at_ = now + kProgressGap;
    spdlog::warn("too few peers have a snapshot; making the nullifiers again from seal {} of {}",
                 next_, start_.record.seal - 1);
  }
  if (now >= ask_at_) {
    ask_at_ = now + kHeadsGap;
    context_.broadcast(kHeadWanted);
  }
  body_refusal_.renew();
  look_at_own_disk();
  fetch_.tick();
  keeper_.tick();
  seal_repair_.tick();
  read();
}

}  // namespace pledger::validator
