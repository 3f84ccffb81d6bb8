#include "contracts/pool/wallet/line_book.h"

#include "base/check.h"
#include "ledger/recovery.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kLinesTable = "lines.1";               // By lender and borrower.
constexpr std::string_view kExcessesTable = "excess_releases.1";  // By position.
constexpr std::string_view kBegunTable = "lines_begun.1";  // The member, once its lines are kept.
constexpr std::string_view kNotKeptTable = "releases_not_kept.1";  // By position and reference.
const Bytes kOnlyRow = {0};

struct SavedLine {
  LineId id;
  CreditLine line;
};

}  // namespace

Result<> LineBook::load() {
  const auto lines = store_.list_as<SavedLine>(kLinesTable);
  const auto excesses = store_.list_as<Excess>(kExcessesTable);
  const auto begun = store_.get_as<MemberId>(kBegunTable, kOnlyRow);
  const auto reversals = store_.list_as<Reversal>(kReversalsTable);
  PLEDGER_TRY(reversals);
  PLEDGER_TRY(lines);
  PLEDGER_TRY(excesses);
  PLEDGER_TRY(begun);
  PLEDGER_TRY(payments_.load());
  self_ = *begun;
  for (const auto& [id, line] : *lines) {
    lines_.emplace(id, line);
    if (id.borrower == self_ && line.cut > Amount{}) cut_lines_.insert(id);
  }
  for (const Excess& excess : *excesses) excesses_.emplace(excess.place.position, excess);
  for (const Reversal& reversal : *reversals) reversals_.emplace(reversal.payback, reversal);
  for (const auto& [place, payment] : payments_.open()) track(payment, true);
  return {};
}

void LineBook::begin(MemberId self) {
  self_ = self;
  store_.put(kBegunTable, kOnlyRow, encode(self));
}

CreditLine LineBook::line(const LineId& id) const {
  const auto found = lines_.find(id);
  return found != lines_.end() ? found->second : CreditLine{};
}

// A release that 0.2 read has no row of its own, but an upgrade works out its posting.
Result<Amount> LineBook::not_kept(ledger::Position position, const wallet::Request& release) const {
  const auto saved = store_.get_as<Amount>(kNotKeptTable, encode(position, release.ref));
  PLEDGER_TRY(saved);
  if (*saved) return **saved;
  const Account line{false, release.to.value()};
  const auto made = postings_.read(
      {Postings::key(line, {position}), Postings::key(line, {position + 1})}, SIZE_MAX);
  PLEDGER_TRY(made);
  for (const Posting& kept : *made) {
    if (kept.kind == Posting::release && kept.ref == release.ref)
      return release.amount - kept.amount;
  }
  return Amount{};
}

Balances LineBook::reserve() const {
  Balances reserve{.room = excess_room(), .cash = reserved_cash_};
  for (const LineId& id : cut_lines_) reserve.room += lines_.at(id).reserved();
  return reserve;
}

Amount LineBook::excess_room() const {
  Amount room;
  for (const auto& [position, excess] : excesses_) room += excess.amount;
  return room;
}

// A line exists from its first change, so a stranger's payment that is returned leaves none.
void LineBook::change(const LineId& id, absl::FunctionRef<void(CreditLine&)> edit) {
  const CreditLine before = line(id);
  CreditLine after = before;
  edit(after);
  if (after == before) return;
  lines_[id] = after;
  changed_.push_back(id);
  store_.put(kLinesTable, encode(id), encode(SavedLine{id, after}));
  cut_lines_.erase(id);
  if (id.borrower == self_ && after.cut > Amount{}) cut_lines_.insert(id);
}

void LineBook::post(const Dealing& dealing, const LineId& id, Posting posting) {
  posting.account = account_of(id);
  posting.step = dealing.step;
  posting.unix_time_ms = dealing.occasion.unix_time_ms;
  posting.is_between_banks = dealing.occasion.is_bank(id.borrower);
  posting.goes_by_value_dates = books_by_value_dates(dealing.occasion.format);
  posting.after = line(id);
  postings_.put(posted_.emplace_back(std::move(posting)));
}

void LineBook::post(const Dealing& dealing, Posting::Kind kind, const Payment& payment,
                    Bytes details) {
  post(dealing, payment.line,
       {.kind = kind,
        .ref = payment.ref,
        .amount = payment.amount,
        .id = payment.place,
        .details = std::move(details)});
}

void LineBook::open(const OpeningLine& opening) {
  change({opening.lender, opening.borrower}, [&](CreditLine& line) {
    line.limit += opening.limit;
    line.opening += opening.limit;
  });
}

void LineBook::apply(const Occasion& occasion, std::span<wallet::HistoryLine> lines,
                     const OnPosted& on_posted) {
  const MemberId self = self_.value();
  Place place{occasion.position};
  Place step = place;
  changed_.clear();
  for (wallet::HistoryLine& line : lines) {
    const auto deal = [&](MemberId from, MemberId to, const auto& what, bool has_committed) {
      const Dealing dealing{occasion, place,       from,         to,  from_wallet(what.operation),
                            what.ref, what.amount, what.details, step};
      if (has_committed || is_answer(dealing.operation)) describe(dealing, line);
      if (!has_committed) return;
      apply(dealing);
      ++step.index;
      for (Posting& posting : std::exchange(posted_, {})) {
        const LineId lent{self, posting.account.other};
        if (const auto right = on_posted ? on_posted(std::move(posting)) : std::nullopt)
          change(lent, [&](CreditLine& shown) { shown = *right; });
      }
    };
    const auto* got = std::get_if<wallet::Transfer>(&line.what);
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (got != nullptr) deal(got->from, self, *got, true);
    if (own != nullptr && own->request.to)
      deal(self, *own->request.to, own->request, own->outcome == wallet::Outcome::committed);
    if (got != nullptr || (own != nullptr && own->request.to && is_addressed(from_wallet(*own))))
      ++place.index;
  }
  log_.add(occasion.position, lines_, std::exchange(changed_, {}));
}

void LineBook::describe(const Dealing& dealing, wallet::HistoryLine& line) const {
  // A restored wallet must have the same history as an upgraded one, whose old entries stay.
  if (dealing.occasion.format == ledger::Format::v1) return;
  if (dealing.operation == Operation::pay && dealing.occasion.is_bank(dealing.to)) {
    line.about = to_string(dealing.place);
  }
  if (dealing.operation == Operation::cancel) {
    line.about = cancelled_by(dealing).value_or(Payment()).ref;
  }
  if (!answers_a_payment(dealing.operation)) return;
  const auto found = payments_.open().find(parse_place(dealing.ref).value());
  if (found == payments_.open().end() || found->second.line != dealing.senders_line()) return;
  line.about = found->second.ref;
  if (dealing.operation != Operation::accept) return;
  auto* own = std::get_if<wallet::Decision>(&line.what);
  (own ? own->request.amount : std::get<wallet::Transfer>(line.what).amount) = found->second.amount;
}

void LineBook::apply(const Dealing& dealing) {
  const LineId id = dealing.senders_line();
  const auto post_as = [&](Posting::Kind kind) {
    post(dealing, id,
         {.kind = kind,
          .ref = dealing.ref,
          .amount = dealing.amount,
          .id = dealing.unpacked().loan,
          .details = dealing.details});
  };
  switch (dealing.operation) {
    case Operation::grant:
      change(id, [&](CreditLine& line) { line.limit += dealing.amount; });
      return post_as(Posting::grant);
    case Operation::release:
      return release(dealing);
    case Operation::pay:
      return pay(dealing);
    case Operation::accept:
    case Operation::return_payment:
      return answer(dealing);
    case Operation::return_release: {
      const ledger::Position position = parse_place(dealing.ref).value().position;
      if (dealing.from != self_ || excesses_.erase(position) == 0) return;
      return store_.erase(kExcessesTable, wallet::ordered_key(position));
    }
    case Operation::stop:
      change(id, [](CreditLine& line) { line.is_stopped = true; });
      object_beyond(id, {}, Objection::stopped);
      return post_as(Posting::stop);
    case Operation::resume:
      change(id, [](CreditLine& line) { line.is_stopped = false; });
      return post_as(Posting::resume);
    case Operation::cut:
      cut(dealing);
      return post_as(Posting::cut);
    case Operation::write_off:
      change(id,
             [&](CreditLine& line) { line.write_off(dealing.amount, dealing.unpacked().loan); });
      return post_as(Posting::write_off);
    case Operation::terms:
      change(id, [&](CreditLine& line) { line.terms = dealing.unpacked().terms; });
      return post_as(Posting::terms);
    case Operation::extend:
      return post_as(Posting::extension);
    case Operation::reprice:
      return post_as(Posting::repricing);
    case Operation::reverse:
      return reverse(dealing);
    case Operation::cancel:
      return cancel(dealing);
    case Operation::write_back:
      return post_correction(dealing, id, {.kind = Posting::write_back, .ref = dealing.ref});
    case Operation::refund:
      return refund(dealing);
    case Operation::draw:
    case Operation::repay:
      PLEDGER_CHECK(has_counterparty(dealing.operation));
  }
}

void LineBook::release(const Dealing& dealing) {
  Amount kept = dealing.amount;
  change(dealing.receivers_line(), [&](CreditLine& line) {
    if (dealing.occasion.format != ledger::Format::v1) kept = std::min(kept, line.releasable());
    line.limit -= kept;
    // After any other release the due one keeps its name, since it may be on its way.
    if (dealing.ref == line.ref_of_due_release()) line.cut_since = dealing.place;
    line.cut -= std::min(line.cut, kept);
  });
  post(dealing, dealing.receivers_line(),
       {.kind = Posting::release, .ref = dealing.ref, .amount = kept});
  if (kept == dealing.amount) return;
  const ledger::Position position = dealing.place.position;
  if (dealing.to != self_) {
    return store_.put(kNotKeptTable, encode(position, dealing.ref), encode(dealing.amount - kept));
  }
  Excess& excess =
      excesses_.try_emplace(position, Excess{dealing.place, dealing.from}).first->second;
  excess.amount += dealing.amount - kept;
  store_.put(kExcessesTable, wallet::ordered_key(position), encode(excess));
}

void LineBook::pay(const Dealing& dealing) {
  const Occasion& occasion = dealing.occasion;
  if (!occasion.is_bank(dealing.to)) {
    Posting payback{.ref = dealing.ref, .amount = dealing.amount, .details = dealing.details};
    if (occasion.format != ledger::Format::v1) payback.id = dealing.place;
    return pay_back(dealing, dealing.senders_line(), std::move(payback));
  }
  Payment payment{.place = dealing.place,
                  .line = dealing.receivers_line(),
                  .is_received = dealing.to == self_,
                  .ref = dealing.ref,
                  .amount = dealing.amount,
                  .unix_time_ms = occasion.unix_time_ms};
  const CreditLine before = line(payment.line);
  if (occasion.format == ledger::Format::v1) {
    payment.status = PaymentStatus::accepted;
    pay_out(dealing, payment);
    return put(payment);
  }
  Details details = dealing.unpacked();
  details.terms = before.terms;
  if (!details.due && before.terms) details.due = before.terms->latest_due(occasion.unix_time_ms);
  payment.details = pack(details);
  const bool was_in_time =
      details.is_asked_again && occasion.position >= ledger::first_position_after(0, 0, 1);
  payment.objection = objection_of_terms(was_in_time ? before.without_expiry() : before,
                                         details.due, occasion.unix_time_ms);
  if (payment.amount > before.available()) {
    payment.objection = before.is_stopped ? Objection::stopped : Objection::over_line;
  }
  if (payment.objection) {
    payment.status = PaymentStatus::returning;
  } else {
    payment.was_within_line = true;
    change(payment.line, [&](CreditLine& line) { line.awaiting += payment.amount; });
  }
  put(payment);
  post(dealing, Posting::payment, payment, pack({.due = details.due}));
}

// The relation does not hold a bank to a real payment, so an answer that fits none changes nothing.
void LineBook::answer(const Dealing& dealing) {
  const auto found = payments_.open().find(parse_place(dealing.ref).value());
  if (found == payments_.open().end() || found->second.line != dealing.senders_line()) return;
  Payment payment = found->second;
  const bool is_accepted = dealing.operation == Operation::accept;
  if (!is_accepted && dealing.amount != payment.amount) return;
  if (payment.was_within_line) {
    change(payment.line, [&](CreditLine& line) { line.awaiting -= payment.amount; });
  }
  if (is_accepted) {
    pay_out(dealing, payment);
    payment.was_accepted_late = payment.status == PaymentStatus::returning;
    payment.objection.reset();
  } else {
    post(dealing, Posting::returned, payment);
  }
  payment.status = is_accepted ? PaymentStatus::accepted : PaymentStatus::returned;
  payment.decided_ms = dealing.occasion.unix_time_ms;
  put(payment);
}

// A bank can call back only what it granted, so it cannot tie up the room of other banks.
void LineBook::cut(const Dealing& dealing) {
  const LineId id = dealing.senders_line();
  change(id, [&](CreditLine& line) {
    const Amount amount = std::min(dealing.amount, line.cuttable());
    if (line.cut == Amount{} && amount > Amount{}) line.cut_since = dealing.place;
    line.cut += amount;
  });
  const CreditLine after = line(id);
  object_beyond(id, after.cuttable() - after.paid_out, Objection::over_line);
}

// Between two banks, what one pays out is what the other pays back.
void LineBook::pay_out(const Dealing& dealing, const Payment& payment) {
  const auto [lender, borrower] = payment.line;
  const Details asked = unpack_details(payment.details).value();
  const std::optional<Date> value_date = dealing.unpacked().value_date;
  change(payment.line, [&](CreditLine& line) { line.paid_out += payment.amount; });
  post(dealing, Posting::payout, payment,
       pack({.due = asked.due,
             .value_date = value_date,
             .terms = asked.terms,
             .is_opening = dealing.unpacked().is_opening}));
  if (!dealing.occasion.is_bank(borrower)) return;
  pay_back(dealing, {borrower, lender},
           {.ref = payment.ref,
            .amount = payment.amount,
            .id = payment.place,
            .details = pack({.value_date = value_date, .loan = asked.loan})});
}

void LineBook::pay_back(const Dealing& dealing, const LineId& id, Posting payback) {
  payback.kind = Posting::payback;
  change(id, [&](CreditLine& line) {
    line.pay_back(payback.amount);
    line.add_credit(payback.change_of_credit());
  });
  post(dealing, id, std::move(payback));
}

// Marks for return the payments that no longer fit, serving the oldest first.
void LineBook::object_beyond(const LineId& id, Amount allowed, Objection objection) {
  if (line(id).awaiting <= allowed) return;
  const bool is_received = id.lender == self_;
  absl::btree_map<Place, Amount>& kept = awaiting_[id];
  std::vector<Place> run;
  auto next_to_return = to_return_.end();
  for (const auto& [place, amount] : std::exchange(kept, {})) {
    if (amount <= allowed) {
      allowed -= amount;
      kept.emplace_hint(kept.end(), place, amount);
      payments_.object_to(std::exchange(run, {}), objection);
      continue;
    }
    run.push_back(place);
    --counts_awaiting_.at(is_received);
    if (is_received) next_to_return = std::next(to_return_.insert(next_to_return, place));
  }
  payments_.object_to(run, objection);
}

void LineBook::put(const Payment& payment) {
  const auto earlier = payments_.open().find(payment.place);
  if (earlier != payments_.open().end()) track(earlier->second, false);
  if (payment.is_open()) track(payment, true);
  payments_.put(payment);
}

void LineBook::track(const Payment& payment, bool is_added) {
  if (payment.is_received) reserved_cash_ += is_added ? payment.amount : -payment.amount;
  if (payment.status == PaymentStatus::awaiting) {
    auto& awaiting = awaiting_[payment.line];
    is_added ? void(awaiting.emplace(payment.place, payment.amount))
             : void(awaiting.erase(payment.place));
    counts_awaiting_.at(payment.is_received) += is_added ? 1 : -1;
  } else if (payment.is_received) {
    is_added ? void(to_return_.insert(payment.place)) : void(to_return_.erase(payment.place));
  }
}

Result<> LineBook::erase_saved() {
  PLEDGER_TRY(payments_.erase_saved());
  PLEDGER_TRY(postings_.erase_saved());
  return store_.clear(
      {kLinesTable, kExcessesTable, kNotKeptTable, kReversalsTable, LineLog::kTable});
}

}  // namespace pledger::pool
