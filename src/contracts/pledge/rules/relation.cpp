#include "contracts/pledge/rules/relation.h"

#include "notes/decline.h"
#include "notes/ref.h"

namespace pledger::pledge {
namespace {

ledger::Transcript transcript_of(const notes::Frame& frame) { return {is_member(frame.sender)}; }

}  // namespace

Pledge pledge_in(const notes::Content& content, const notes::Message& message) {
  return {std::string(as_text(message.memo)), content.values[0]};
}

Result<> check(const Pledge& pledge, const notes::Member& sender, const notes::Member& bank) {
  if (bank.role != notes::Role::bank || bank.id == sender.id) {
    return fail("bad_counterparty", "an invoice is pledged to a bank other than oneself");
  }
  if (pledge.amount <= notes::Amount{})
    return fail("bad_amount", "a pledge is worth more than 0.00");
  // Another spelling of the same invoice would have another marker.
  if (notes::normalise_ref(pledge.invoice).map(notes::plain_ref).value_or("") != pledge.invoice ||
      pledge.invoice.empty()) {
    return fail("bad_ref", "an invoice's reference must be in its plain form");
  }
  return {};
}

PledgeWitness::PledgeWitness(notes::Frame base, const Pledge& pledge, notes::Membership bank)
    : frame(std::move(base)) {
  const Bytes invoice = to_bytes(as_bytes(pledge.invoice));
  frame.markers = {invoice};
  frame.parcel = {std::move(bank), {.values = {pledge.amount}}, {.memo = invoice}};
}

Result<> PledgeWitness::satisfies(const ledger::LedgerId& ledger,
                                  const ledger::Statement& statement) const {
  PLEDGER_TRY(notes::require(frame.parcel && frame.inputs.empty() && frame.kept.empty(),
                             "a pledge sends one note, and spends none"));
  const auto& [bank, content, message] = *frame.parcel;
  PLEDGER_TRY(notes::require(frame.markers == std::vector<Bytes>{message.memo},
                             "a pledge spends the marker of the invoice that the bank reads"));
  PLEDGER_TRY(notes::require(frame.sender.member.may_start_business(),
                             "a suspended member pledges nothing"));
  PLEDGER_TRY(check(pledge_in(content, message), frame.sender.member, bank.member));
  return notes::check_frame({ledger, contract()}, frame, transcript_of(frame), statement);
}

Result<ledger::Statement> PledgeWitness::statement(const ledger::LedgerId& ledger,
                                                   const ledger::Anchor& anchor) const {
  return notes::assemble({ledger, contract()}, frame, anchor, transcript_of(frame))
      .map([](notes::Framed&& framed) { return std::move(framed.statement); });
}

}  // namespace pledger::pledge
