#include "contracts/pledge/rules/first_relation.h"

#include "notes/decline.h"

namespace pledger::pledge {
namespace {

ledger::Transcript transcript_of(const notes::Frame& frame) { return {is_member(frame.sender)}; }

}  // namespace

FirstWitness::FirstWitness(notes::Frame base, const Pledge& pledge, notes::Membership bank)
    : frame(std::move(base)) {
  const Bytes invoice = to_bytes(as_bytes(pledge.invoice));
  frame.markers = {invoice};
  frame.parcel = {std::move(bank), {.values = {pledge.amount}}, {.memo = invoice}};
}

Result<> FirstWitness::satisfies(const ledger::LedgerId& ledger,
                                 const ledger::Statement& statement) const {
  PLEDGER_TRY(notes::require(frame.parcel && frame.inputs.empty() && frame.kept.empty(),
                             "a pledge sends one note, and spends none"));
  PLEDGER_TRY(notes::require(frame.markers == std::vector<Bytes>{frame.parcel->message.memo},
                             "a pledge spends the marker of the invoice that the bank reads"));
  PLEDGER_TRY(check_parcel(frame));
  return notes::check_frame({ledger, contract()}, frame, transcript_of(frame), statement);
}

Result<ledger::Statement> FirstWitness::statement(const ledger::LedgerId& ledger,
                                                  const ledger::Footing& anchor) const {
  return notes::assemble({ledger, contract()}, frame, anchor, transcript_of(frame))
      .map([](notes::Framed&& framed) { return std::move(framed.statement); });
}

}  // namespace pledger::pledge
