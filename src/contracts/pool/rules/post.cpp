#include "contracts/pool/rules/post.h"

#include "contracts/pool/rules/memo.h"
#include "crypto/random.h"

namespace pledger::pool {
namespace {

struct PostWitness final : proof::Witness {
  notes::Frame frame;
  uint8_t slot = 0;
  Bytes content;

  ledger::Transcript transcript() const {
    return {ledger::Contains{notes::kRegistriesField, encode(root_of(frame.sender))},
            ledger::Insert{kPostsField, encode(PostSlot{frame.sender.member.id, slot}), content}};
  }

  ledger::ContractId contract() const override { return pool::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override {
    const notes::Member& sender = frame.sender.member;
    PLEDGER_TRY(
        notes::require(sender.role == notes::Role::bank && !sender.retired, "only a bank posts"));
    PLEDGER_TRY(notes::require(slot < post_slots(statement.format),
                               "a post is in one of its bank's slots"));
    PLEDGER_TRY(notes::require(content.size() <= kMaxPostBytes, "a post fits its slot"));
    return notes::check_frame({ledger, contract()}, frame, transcript(), statement);
  }
};

}  // namespace

Result<Unproved> build_post(const State::Ptr& state, const notes::SpendingKey& key,
                            const ledger::Footing& anchor, uint8_t slot, Bytes content) {
  const Result<notes::Membership> sender = state->registry().membership(key);
  PLEDGER_TRY(sender);
  auto witness = std::make_shared<PostWitness>();
  witness->frame = {.key = key,
                    .sender = *sender,
                    .salt = crypto::random<ledger::Salt>(),
                    .memo = pack_own_memo({})};
  witness->slot = slot;
  witness->content = std::move(content);
  return notes::assemble(state->scope(), witness->frame, anchor, witness->transcript())
      .map([&](notes::Framed&& framed) { return Unproved{std::move(framed.statement), witness}; });
}

}  // namespace pledger::pool
