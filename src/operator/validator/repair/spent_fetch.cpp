#include "validator/repair/spent_fetch.h"

#include "crypto/random.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxAskedBytes = 2 << 20;
constexpr size_t kMaxAskedPortions = 32;
// Enough that the network goes on while a run is written.
constexpr size_t kMaxUntakenBytes = 64 << 20;
// It asks again only after this much silence, which doubles each time.
constexpr Duration kFirstPatience = 1s;
constexpr Duration kLongestPatience = 2500ms;
constexpr Duration kCatchUpAllowance = 10ms;  // Of the pace, after a late timer.

}  // namespace

SpentFetch::SpentFetch(Context& context, ValidatorId peer, const ledger::Checkpoint& checkpoint,
                       Callback<const Result<>&> on_progress)
    : context_(context),
      peer_(peer),
      seal_(checkpoint.header.number),
      end_(checkpoint.header.end),
      expected_(checkpoint.spent),
      portions_(store::nullifier_portion_count(expected_.count,
                                               context.setup.policy.history.spent_portion_bytes)),
      on_progress_(std::move(on_progress)),
      patience_(kFirstPatience),
      portion_bytes_(context.setup.policy.history.spent_portion_bytes),
      alarm_(context.threads.loop, [this] { ask(); }) {
  alarm_.ring_soon();
}

void SpentFetch::ask() {
  const Instant now = context_.now();
  if (asked_.empty()) heard_at_ = now;
  if (now - heard_at_ >= patience_) {
    heard_at_ = now;
    patience_ = std::min(2 * patience_, kLongestPatience);
    for (const uint32_t portion : asked_)
      context_.send(peer_, SpentWanted{end_, portions_, portion});
  }
  alarm_.ring_by(now + kFirstPatience / 4);
  while (next_to_ask_ < portions_ && asked_.size() < kMaxAskedPortions &&
         asked_.size() * portion_bytes_ < kMaxAskedBytes &&
         (next_to_ask_ - taken_) * portion_bytes_ < kMaxUntakenBytes) {
    if (now < paced_until_) return alarm_.ring_by(paced_until_);
    paced_until_ = std::max(paced_until_, now - kCatchUpAllowance) +
                   time_to_move(portion_bytes_, context_.setup.policy.history.spent_bytes_per_s);
    asked_.insert(next_to_ask_);
    context_.send(peer_, SpentWanted{end_, portions_, next_to_ask_++});
  }
}

void SpentFetch::receive(ValidatorId from, SpentCopy copy) {
  const auto& [end, portions, portion] = copy.wanted;
  if (from == peer_) hearing();
  if (from != peer_ || end != end_ || portions != portions_ || asked_.erase(portion) == 0) return;
  const bool is_first = next_to_take_ == 0 && arrived_.empty();
  portion_bytes_ = std::max(copy.entries.size(), is_first ? 0 : portion_bytes_);
  arrived_[portion] = std::move(copy.entries);
  take_arrived();
  ask();
}

void SpentFetch::take_arrived() {
  while (auto portion = arrived_.extract(next_to_take_)) {
    offload(
        context_.threads.replay, context_.threads.loop,
        [&context = context_, import = import_, expected = expected_, portions = portions_,
         is_first = next_to_take_++ == 0, entries = std::move(portion.mapped())]() -> Result<> {
          if (is_first) {
            auto begun = store::NullifierImport::begin(context.disk, expected, portions,
                                                       context.setup.policy.sizes.nullifiers);
            PLEDGER_TRY(begun);
            import->emplace(std::move(*begun));
          }
          if (!*import) return fail(store::kDamaged, "an earlier portion of the snapshot failed");
          return (*import)->add(entries).or_else([&](const Error&) { import->reset(); });
        },
        lifetime_.guard([this](const Result<>& taken) {
          taken_ += taken.has_value();
          PLEDGER_CHECK(taken_ <= next_to_take_ && next_to_take_ <= portions_);
          ask();
          on_progress_(taken);
        }));
  }
}

void SpentFetch::add_up(Callback<Result<SpentSum>> done) {
  const SpentSumWanted wanted{{end_, portions_}, crypto::random<store::SpentSalt>()};
  offload(
      context_.threads.replay, context_.threads.loop,
      [import = import_, wanted] {
        return import->value().salted_sum(wanted.salt).map([&](const ledger::SpentHash& sum) {
          return SpentSum{wanted, sum};
        });
      },
      lifetime_.guard(std::move(done)));
}

void SpentFetch::finish(Bytes state, Callback<Result<>> done) {
  offload(
      context_.threads.replay, context_.threads.loop,
      [&disk = context_.disk, seal = seal_, import = import_,
       state = std::move(state)]() mutable -> Result<> {
        PLEDGER_TRY(store::SpentAudit::require(disk, seal));
        return import->value().finish(std::move(state));
      },
      lifetime_.guard(std::move(done)));
}

}  // namespace pledger::validator
