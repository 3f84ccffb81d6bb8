#include "contracts/pool/api/payment_export.h"

#include "contracts/pool/api/csv_reply.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Payment;
using pool::PaymentStatus;
using pool::Place;

// The books as they stood when an export began. A decided payment changes only by a cancellation,
// which is dated, so only the others are copied.
struct Moment {
  ledger::Position end = 0;
  uint64_t until_ms = 0;
  std::shared_ptr<const std::map<Place, Payment>> open;
  std::vector<json> set_offs;
};

Moment moment_of(const Context& context, const pool::PaymentFilter& filter) {
  const pool::LineBook& book = engine_of(context).book();
  const wallet::Follower& follower = context.wallet.follower();
  const auto members = follower.head()->registry().members();
  Moment moment{follower.head()->header.end, follower.head()->header.unix_time_ms + 1,
                std::make_shared<std::map<Place, Payment>>(book.payments().open())};
  for (const auto& [id, line] : book.lines()) {
    const notes::MemberId other = filter.is_received ? id.borrower : id.lender;
    if (other == follower.self()->id || filter.counterparty.value_or(other) != other) continue;
    if (line.paid_out >= notes::Amount{}) continue;
    moment.set_offs.push_back({{"from", members.at(id.lender).name},
                               {"to", members.at(id.borrower).name},
                               {"amount", to_string(-line.paid_out)},
                               {"total", to_string(-line.paid_out)},
                               {"status", "set off"},
                               {"change", to_string(-line.paid_out)}});
  }
  return moment;
}

struct Export {
  Context& context;
  Call::Ptr call;
  Slots::Slot slot;
  Moment moment;
  CsvReply csv;
};

Result<> export_paybacks(const std::shared_ptr<Export>& out, PaybackQuery query) {
  query.limit = Slicer::kRows;
  read_paybacks(out->context, query, [out, query](Result<PaybackPage> page) mutable {
    if (!page) return out->call->send_error(page.error());
    for (json& view : page->views) {
      view.update({{"status", "paid back"}, {"change", "-" + view["amount"].get<std::string>()}});
      if (view.contains("reversal")) view.update({{"status", "reversed"}, {"change", nullptr}});
      add_total(view);
      out->csv.add(view);
    }
    if (!page->next_before) {
      for (const json& view : out->moment.set_offs) out->csv.add(view);
      return out->csv.finish();
    }
    query.before = *page->next_before;
    out->context.in_next_slice(out->call, [out, query] { return export_paybacks(out, query); });
  });
  return {};
}

// The next payments that may pass the filter, each as it stood at the export's moment.
Result<std::vector<Payment>> page_of_export(const Export& out, const PaymentQuery& query) {
  const std::map<Place, Payment>& open = *out.moment.open;
  if (query.filter.status && *query.filter.status <= PaymentStatus::returning) {
    std::vector<Payment> page;
    for (auto next = open.lower_bound(query.before.value());
         next != open.begin() && page.size() < Slicer::kRows;) {
      page.push_back((--next)->second);
    }
    return page;
  }
  pool::PaymentFilter filter = query.filter;
  if (filter.status == PaymentStatus::accepted) filter.status.reset();
  auto page = engine_of(out.context).book().payments().list(filter, query.before, Slicer::kRows);
  PLEDGER_TRY(page);
  for (Payment& payment : *page) {
    const auto then = open.find(payment.place);
    payment = then != open.end() ? then->second : payment.before(out.moment.until_ms);
  }
  return page;
}

Result<> export_payments(const std::shared_ptr<Export>& out, PaymentQuery query) {
  const auto page = page_of_export(*out, query);
  PLEDGER_TRY(page);
  for (const Payment& payment : *page) {
    if (!query.filter.accepts(payment)) continue;
    json view = payment_json(out->context, payment, out->moment.until_ms);
    view["total"] = view["amount"];
    if (payment.status == PaymentStatus::accepted) view["change"] = view["amount"];
    out->csv.add(view);
  }
  if (page->size() == Slicer::kRows) {
    query.before = page->back().place;
    out->context.in_next_slice(out->call, [out, query] { return export_payments(out, query); });
    return {};
  }
  if (query.filter.status) {
    out->csv.finish();
    return {};
  }
  PaybackQuery paybacks = paybacks_beside(query);
  paybacks.before = out->moment.end == 0 ? 0 : wallet::sequence_after(out->moment.end - 1);
  paybacks.undecided = out->moment.open;
  paybacks.until_ms = out->moment.until_ms;
  return export_paybacks(out, paybacks);
}

}  // namespace

Result<> reply_with_payments_file(Context& context, const Call::Ptr& call, PaymentQuery query) {
  if (!context.wallet.follower().has_applied_head()) {
    context.in_next_slice(
        call, [&context, call, query] { return reply_with_payments_file(context, call, query); });
    return {};
  }
  const auto slot = context.download_slots.take();
  PLEDGER_TRY(slot);
  const Moment moment = moment_of(context, query.filter);
  query.before = std::min(query.before.value_or(Place{moment.end}), Place{moment.end});
  return once_saved(context, call, [&context, call, query, moment, held = *slot] {
    CsvReply csv(call, "payments.csv",
                 {{"id", "/id"},
                  {"time", "/time"},
                  {"from", "/from", true},
                  {"to", "/to", true},
                  {"reference", "/ref", true},
                  {"amount", "/amount"},
                  {"status", "/status"},
                  {"reason", "/reason"},
                  {"decided at", "/decided_at"},
                  {"paid out change", "/change"},
                  {"interest", "/details/interest"},
                  {"fees", "/details/fees"},
                  {"total", "/total"},
                  {"due", "/due"},
                  {"surplus", "/details/surplus"},
                  {"cause", "/details/cause"}});
    return export_payments(std::make_shared<Export>(context, call, held, moment, std::move(csv)),
                           query);
  });
}

}  // namespace pledger::service
