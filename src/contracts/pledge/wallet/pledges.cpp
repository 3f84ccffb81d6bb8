#include "contracts/pledge/wallet/pledges.h"

#include "contracts/pledge/rules/first_relation.h"

namespace pledger::pledge {
namespace {

using wallet::Request;
using wallet::SealView;

constexpr wallet::Operation kPledge{48};
constexpr wallet::Outcome kSuspended{1};
constexpr const char* kBookTable = "pledge_book.1";
constexpr const char* kItemsTable = "pledged.1";
const Bytes kBookRow = {0};

Result<wallet::Built> built_from(const SealView& head, auto witness) {
  return witness->statement(head.ledger, head.anchor()).map([&](ledger::Statement&& statement) {
    return wallet::Built{std::move(statement), witness};
  });
}

}  // namespace

const wallet::Vocabulary& Pledges::vocabulary() const {
  static const wallet::Vocabulary kWords{
      "pledge",
      contract(),
      {{kPledge, "pledge"}},
      {{kSuspended, "not_allowed", "A suspended member pledges nothing."}},
      {first_contract()},
      wallet::same_content,
      // A double pledge has another bank, and may have another amount.
      [](const Request&, const Request&) { return true; }};
  return kWords;
}

Result<> Pledges::load() {
  const auto items = host().store().list_as<Item>(kItemsTable);
  PLEDGER_TRY(items);
  for (const Item item : *items) in_book_.insert(item);
  return host().store().get_as<Book>(kBookTable, kBookRow).map([&](const auto& book) {
    book_ = book;
  });
}

Result<> Pledges::forget_feed() { return host().store().clear({kItemsTable, kBookTable}); }

bool Pledges::is_serial(const SealView& head) const { return relation_at(head) == contract(); }

// The relation ties the book to the message, so even a thief's pledge leaves it usable.
void Pledges::on_sent(const SealView& /*seal*/, ledger::Position position,
                      const notes::OwnTransaction& transaction) {
  if (transaction.kept.empty()) return;
  if (book_) host().follower().forget(book_->position);
  host().follower().keep(position);
  book_ = {transaction.kept.front(), position};
  const Item item = item_in_book(as_text(transaction.message.memo));
  in_book_.insert(item);
  host().store().put(kBookTable, kBookRow, encode(*book_));
  host().store().put(kItemsTable, encode(item), encode(item));
}

Result<> Pledges::check_request(const SealView& head, const notes::Member& self,
                                const Request& request) const {
  const notes::Member* bank = request.to ? head.registry().find(*request.to) : nullptr;
  if (bank == nullptr) return fail("bad_counterparty", "name the bank that gets the pledge");
  return pledge::check({request.ref, request.amount}, self, *bank);
}

std::optional<wallet::Outcome> Pledges::refusal(const SealView& /*head*/, const notes::Member& self,
                                                const Request& /*request*/) const {
  return self.may_start_business() ? std::nullopt : std::optional(kSuspended);
}

Result<wallet::Built> Pledges::build(const SealView& head, const Request& request,
                                     notes::Frame frame) const {
  const Pledge pledge{request.ref, request.amount};
  const notes::Membership bank = head.registry().membership(*request.to);
  if (relation_at(head) == first_contract()) {
    return built_from(head, std::make_shared<FirstWitness>(std::move(frame), pledge, bank));
  }
  std::optional<notes::Input> book;
  if (book_) book = {book_->held, book_->position, 0, host().follower().path(book_->position)};
  return built_from(
      head, std::make_shared<PledgeWitness>(std::move(frame), pledge, bank, book, in_book_));
}

std::optional<wallet::Transfer> Pledges::on_received(const SealView& /*seal*/,
                                                     const wallet::Finding& finding,
                                                     const notes::ReceivedNote& note) {
  const Pledge pledge = pledge_in(note.held.note.content, note.message);
  return wallet::Transfer{finding.sender, kPledge, pledge.amount, pledge.invoice};
}

}  // namespace pledger::pledge
