#include "validator/repair/spent_check.h"

#include "validator/timing.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxAskedSums = 16;
constexpr Duration kPatienceForSum = 700ms;

}  // namespace

SpentCheck::SpentCheck(Context& context, ValidatorId giver, const SpentSum& own,
                       Callback<const Result<>&> on_progress)
    : context_(context),
      own_(own),
      on_progress_(std::move(on_progress)),
      started_at_(context.now()),
      needed_(vouchers_needed(context)) {
  for (const ValidatorId id : context.validators()->voters()) {
    if (id != context.self()) witnesses_[id].heard_at = started_at_;
  }
  vouchers_ = witnesses_.erase(giver);
  tick();
}

void SpentCheck::ask(ValidatorId id, uint32_t portion) const {
  SpentSumWanted wanted = own_.wanted;
  wanted.spent.portion = portion;
  context_.send(id, wanted);
}

// A witness reads its disk no faster than the giver did.
void SpentCheck::ask_more(ValidatorId id, Witness& witness) const {
  const HistoryPolicy& policy = context_.setup.policy.history;
  const Duration gap = time_to_move(policy.spent_portion_bytes, policy.spent_bytes_per_s);
  while (witness.next_to_ask < own_.wanted.spent.portions && witness.asked.size() < kMaxAskedSums &&
         context_.now() + gap * static_cast<int>(kMaxAskedSums) >=
             started_at_ + gap * witness.next_to_ask) {
    witness.asked.insert(witness.next_to_ask);
    ask(id, witness.next_to_ask++);
  }
}

void SpentCheck::tick() {
  for (auto& [id, witness] : witnesses_) {
    if (context_.now() - witness.heard_at >= kPatienceForSum) {
      witness.heard_at = context_.now();
      for (const uint32_t portion : witness.asked) ask(id, portion);
    }
    ask_more(id, witness);
  }
}

void SpentCheck::receive(ValidatorId from, const SpentSum& reply) {
  const auto found = witnesses_.find(from);
  if (found == witnesses_.end() || reply.wanted.salt != own_.wanted.salt) return;
  Witness& witness = found->second;
  if (witness.asked.erase(reply.wanted.spent.portion) == 0) return;
  witness.heard_at = context_.now();
  witness.sum += reply.sum;
  ask_more(from, witness);
  if (witness.asked.empty() && witness.next_to_ask == own_.wanted.spent.portions) {
    vouchers_ += witness.sum == own_.sum;
    witnesses_.erase(found);
  }
  if (vouchers_ + witnesses_.size() >= needed_) return on_progress_({});
  on_progress_(
      fail("mismatched", "the nullifiers of the snapshot are not those of the other validators"));
}

}  // namespace pledger::validator
