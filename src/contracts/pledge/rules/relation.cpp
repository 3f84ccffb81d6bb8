#include "contracts/pledge/rules/relation.h"

#include "crypto/hash.h"
#include "ledger/act.h"
#include "notes/decline.h"
#include "notes/ref.h"

namespace pledger::pledge {
namespace {

// The marker that lets a member open only one book.
Bytes opening() { return to_bytes(as_bytes("book")); }

notes::Content book_with(const SetPath& path, Item item) {
  return {.spare = root_from(path, item, true)};
}

}  // namespace

Item item_in_book(std::string_view invoice) {
  return item_of(crypto::hash<ledger::Nullifier>("pledged invoice", as_bytes(invoice)));
}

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

Result<> check_parcel(const notes::Frame& frame) {
  const auto& [bank, content, message, most_cut] = frame.parcel.value();
  PLEDGER_TRY(notes::require(frame.sender.member.may_start_business(),
                             "a suspended member pledges nothing"));
  return check(pledge_in(content, message), frame.sender.member, bank.member);
}

PledgeWitness::PledgeWitness(notes::Frame base, const Pledge& pledge, notes::Membership bank,
                             const std::optional<notes::Input>& book, const InvoiceSet& in_book)
    : frame(std::move(base)) {
  const Bytes invoice = to_bytes(as_bytes(pledge.invoice));
  const Item item = item_in_book(pledge.invoice);
  book_path = in_book.path_of(item);
  if (book) {
    frame.inputs = {*book};
  } else {
    frame.markers = {opening()};
  }
  frame.kept = {book_with(book_path, item)};
  frame.parcel = {std::move(bank), {.values = {pledge.amount}}, {.memo = invoice}};
}

// A book knows nothing of pledges under the first relation.
ledger::Transcript PledgeWitness::transcript() const {
  return {
      is_member(frame.sender),
      ledger::Contains{ledger::kContractsField, encode(first_contract()), false, ledger::kSystem}};
}

Result<> PledgeWitness::satisfies(const ledger::LedgerId& ledger,
                                  const ledger::Statement& statement) const {
  // A bank must not be able to pass off a pledge that it received as its book.
  PLEDGER_TRY(notes::require(frame.parcel && !frame.parcel->content.spare,
                             "a pledge sends one note, which is no book"));
  const auto& [bank, content, message, most_cut] = *frame.parcel;
  const bool opens = frame.inputs.empty() && frame.markers == std::vector<Bytes>{opening()};
  const bool goes_on =
      frame.inputs.size() == 1 && frame.markers.empty() && frame.inputs[0].held.note.content.spare;
  PLEDGER_TRY(notes::require((opens || goes_on) && frame.present_markers.empty(),
                             "a pledge spends the member's book, or opens it"));
  const SetRoot book = frame.inputs.empty()
                           ? SetRoot{}
                           : frame.inputs[0].held.note.content.spare.value_or(SetRoot{});
  const Item item = item_in_book(as_text(message.memo));
  PLEDGER_TRY(notes::require(root_from(book_path, item, false) == book,
                             "the book lacks the invoice that the bank reads"));
  PLEDGER_TRY(notes::require(frame.kept == std::vector{book_with(book_path, item)},
                             "the next book has that invoice too"));
  PLEDGER_TRY(check_parcel(frame));
  return notes::check_frame({ledger, contract()}, frame, transcript(), statement);
}

Result<ledger::Statement> PledgeWitness::statement(const ledger::LedgerId& ledger,
                                                   const ledger::Footing& anchor) const {
  return notes::assemble({ledger, contract()}, frame, anchor, transcript())
      .map([](notes::Framed&& framed) { return std::move(framed.statement); });
}

}  // namespace pledger::pledge
