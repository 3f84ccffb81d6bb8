// A party's lines, as lender and as borrower, and drawing on one in a single step.
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/plugin.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::CreditLine;
using pool::Operation;

// What the API shows of a line, and adds up over a bank's lines. A line is below zero by what its
// lender has borrowed on the other line, or has paid back too much. That is shown apart, as
// `set_off`, so that it does not lower the total of what others owe.
std::map<std::string, notes::Amount> amounts_of(const CreditLine& line, bool is_lent) {
  const notes::Amount set_off = std::max(notes::Amount{}, -line.paid_out);
  std::map<std::string, notes::Amount> amounts{{"limit", line.limit},
                                               {"opening_limit", line.opening},
                                               {"paid_out", line.paid_out + set_off},
                                               {"set_off", set_off},
                                               {"awaiting", line.awaiting},
                                               {"cut", line.cut},
                                               {"available", line.available()}};
  if (is_lent) amounts.insert({{"written_off", line.written_off}, {"exposure", line.exposure()}});
  return amounts;
}

json as_text(const std::map<std::string, notes::Amount>& amounts) {
  json view;
  for (const auto& [name, amount] : amounts) view[name] = to_string(amount);
  return view;
}

using Lines = std::vector<std::pair<pool::LineId, CreditLine>>;

json lines_json(const Lines& lines, const notes::Registry& registry, notes::MemberId self) {
  json view{{"lines", json::array()}, {"borrowed", json::array()}};
  auto totals = amounts_of({}, true);
  for (const auto& [id, line] : lines) {
    const bool is_lent = id.lender == self;
    const auto amounts = amounts_of(line, is_lent);
    json& shown = view[is_lent ? "lines" : "borrowed"].emplace_back(as_text(amounts));
    shown["member"] = registry.members().at(is_lent ? id.borrower : id.lender).name;
    shown["stopped"] = line.is_stopped;
    if (!is_lent) continue;
    for (const auto& [name, amount] : amounts) totals[name] += amount;
  }
  view["totals"] = as_text(totals);
  return view;
}

void send_csv(const Call::Ptr& call, json view) {
  CsvReply csv(call, "lines.csv",
               {{"side", "/side"},
                {"member", "/member", true},
                {"limit", "/limit"},
                {"paid out", "/paid_out"},
                {"awaiting", "/awaiting"},
                {"cut", "/cut"},
                {"available", "/available"},
                {"written off", "/written_off"},
                {"exposure", "/exposure"},
                {"stopped", "/stopped"},
                {"opening limit", "/opening_limit"},
                {"set off", "/set_off"}});
  const auto add = [&](const char* side, json& row) {
    row["side"] = side;
    csv.add(row);
  };
  for (json& line : view["lines"]) add("lent", line);
  if (!view["lines"].empty()) add("total lent", view["totals"]);
  for (json& line : view["borrowed"]) add("borrowed", line);
  csv.finish();
}

Result<> show_lines(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const auto is_csv = wants_csv(query);
  PLEDGER_TRY(query.check());
  PLEDGER_TRY(is_csv);
  return with_book(context, call, [&context, call, is_csv = *is_csv](const pool::LineBook& book) {
    wallet::Follower& follower = context.wallet.follower();
    context.setup.workers.run([call, is_csv, head = follower.head(), self = follower.self()->id,
                               lines = Lines(book.lines().begin(), book.lines().end())] {
      json view = lines_json(lines, head->registry(), self);
      is_csv ? send_csv(call, std::move(view)) : call->reply(view);
    });
    return Result<>();
  });
}

struct DrawAndPay {
  wallet::Request draw;
  wallet::Request pay;
  Retry retry;
  Duration wait{};
};

std::string why_not_taken(const pool::Engine& engine, notes::MemberId bank) {
  const CreditLine line = engine.book().borrowed_from(bank);
  if (line.is_stopped) return "the bank has stopped this line";
  const notes::Amount left = engine.left_on_line(bank);
  return "the line at this bank has only " + to_string(left) + " available" +
         (left < line.available() ? ", after the payments that are pending or await approval" : "");
}

// An attempt has two receipts, and the caller may name either.
Retry for_both_halves(const Context& context, Retry retry, const std::optional<RequestState>& draw,
                      const std::optional<RequestState>& pay) {
  if (!draw || !pay || status_of(*draw) <= Status::committed || !pay->outcome) return retry;
  const auto pair = engine_of(context).pairs().pair_of(context.wallet, *pay).value_or(std::nullopt);
  // Only the wallet that entered an attempt has saved it.
  const bool went_with_draw = pay->outcome == wallet::Outcome::withdrawn &&
                              pay->position >= draw->position &&
                              pay->request.amount == draw->request.amount;
  if ((went_with_draw || (pair && pair->draw == draw->request)) &&
      std::min(draw->position, pay->position) <= retry.after_receipt) {
    retry.after_receipt = std::max(draw->position, pay->position);
  }
  return retry;
}

// For each request to enter, whether it is new. Nothing is drawn for a payment that could not be
// made. After a payment was returned its cash is still there, so only the payment is new.
Result<std::vector<bool>> check_pair(const Context& context, const DrawAndPay& asked) {
  const auto draw = context.approvals.find(name_of(asked.draw));
  const auto pay = context.approvals.find(name_of(asked.pay));
  PLEDGER_TRY(draw);
  PLEDGER_TRY(pay);
  const bool is_new_draw = asked.retry.starts_afresh(context, *draw);
  const bool is_new_pay = asked.retry.starts_afresh(context, *pay);
  if ((!is_new_draw && !same_content((*draw)->request, asked.draw)) ||
      (!is_new_pay && !same_content((*pay)->request, asked.pay))) {
    return fail("conflict", "this reference was already used for another amount or counterparty");
  }
  if (!is_new_pay) {
    if (!is_new_draw) return std::vector{false, false};
    return fail("conflict", "this reference was already used for a payment with no draw");
  }
  if (!is_new_draw && status_of(**draw) > Status::committed) return std::vector{false};
  if (asked.pay.amount <= engine_of(context).left_on_line(*asked.pay.to)) {
    return std::vector{is_new_draw, true};
  }
  return fail("over_line", why_not_taken(engine_of(context), *asked.pay.to));
}

// The draw holds the reference if it is in the way, and otherwise the payment does.
Result<> send_conflict(const Context& context, Call& call, const DrawAndPay& asked,
                       const Error& conflict) {
  auto holder = context.approvals.find(name_of(asked.draw));
  PLEDGER_TRY(holder);
  if (asked.retry.starts_afresh(context, *holder) || same_content((*holder)->request, asked.draw)) {
    holder = context.approvals.find(name_of(asked.pay));
  }
  return holder.map([&](const std::optional<RequestState>& state) {
    call.send_error(conflict, {{"request", view_for(context, call, state.value())}});
  });
}

// The half that must end before the call can try again, if the caller has seen the other fail.
Result<std::optional<wallet::Request>> end_last_attempt(Context& context, const DrawAndPay& asked) {
  for (const wallet::Request& half : {asked.draw, asked.pay}) {
    const auto last = context.approvals.find(name_of(half));
    PLEDGER_TRY(last);
    if (!*last || !asked.retry.starts_afresh(context, *last)) continue;
    // A call that will be refused must not use up the payment's reference.
    return context.wallet.contract<pool::Engine>().end_last_attempt(
        context.wallet, asked.pay, check_pair(context, asked).has_value());
  }
  return std::nullopt;
}

// Both are entered in one task, so they are saved together. The wallet keeps the payment back until
// the draw has committed.
Result<> enter_pair(Context& context, const Call::Ptr& call, const DrawAndPay& asked) {
  const Result<std::vector<bool>> is_new = check_pair(context, asked);
  if (!is_new && is_new.error().code == "conflict") {
    return send_conflict(context, *call, asked, is_new.error());
  }
  PLEDGER_TRY(is_new);
  const std::array both{asked.draw, asked.pay};
  const auto shape = [](const json& views) -> json {
    return {{"draw", views[0]}, {"pay", views.size() > 1 ? views[1] : json()}};
  };
  return context.wallet.contract<pool::Engine>().enter_pairs(context.wallet, {&asked.pay, 1}, [&] {
    return enter_all(context, call, std::span(both).first(is_new->size()), *is_new, asked.wait,
                     shape);
  });
}

Result<> enter_in_turn(Context& context, const Call::Ptr& call, DrawAndPay asked,
                       bool has_caught_up = false);

// The outcome arrives while the wallet is reading a seal, so the call goes on in a task of its own.
Result<> enter_after(Context& context, const Call::Ptr& call, const DrawAndPay& asked,
                     const wallet::Request& ending) {
  constexpr std::chrono::seconds kPatience{10};
  const auto go_on = [&context, call, asked](const wallet::Answer& answer) {
    if (!answer.state.outcome) {
      return call->send_error(
          {"catching_up", "the last attempt is still being withdrawn; try again in a moment"});
    }
    context.loop.post(context.lifetime.guard([&context, call, asked] {
      const Result<> entered = enter_in_turn(context, call, asked);
      if (!entered) call->send_error(entered.error());
    }));
  };
  return context.wallet.when_final(ending, kPatience, context.lifetime.guard(go_on));
}

Result<> enter_in_turn(Context& context, const Call::Ptr& call, DrawAndPay asked,
                       bool has_caught_up) {
  PLEDGER_TRY(check_not_removed(context, *call));  // Before the last attempt is ended.
  const auto draw = context.approvals.find(name_of(asked.draw));
  const auto pay = context.approvals.find(name_of(asked.pay));
  PLEDGER_TRY(draw);
  PLEDGER_TRY(pay);
  // Ending the last attempt may replace the payment whose receipt the caller named.
  asked.retry = for_both_halves(context, asked.retry, *draw, *pay);
  const auto ending = end_last_attempt(context, asked);
  PLEDGER_TRY(ending);
  if (*ending) return enter_after(context, call, asked, **ending);
  Result<> entered = enter_pair(context, call, asked);
  if (entered || entered.error().code != "over_line" || has_caught_up) return entered;
  // The bank may have granted more a moment ago.
  return with_fresh_seal(context, call, [&context, call, asked](const wallet::SealView&) {
    return enter_in_turn(context, call, asked, true);
  });
}

Result<> draw_and_pay(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Duration wait = read_wait(query);
  PLEDGER_TRY(query.check());
  json stated = json_in(*call);
  if (stated.is_object()) stated["operation"] = "pay";
  Input body(std::move(stated));
  const Retry retry = read_retry(body);
  const auto pay = read_request(context, body);
  PLEDGER_TRY(pay);
  if (!pay->to ||
      context.wallet.follower().head()->registry().find(*pay->to)->role != notes::Role::bank) {
    return fail("bad_counterparty", "name the bank that is to pay out");
  }
  return enter_in_turn(context, call,
                       {{to_wallet(Operation::draw), pay->ref, pay->amount}, *pay, retry, wait});
}

}  // namespace

Routes line_routes() {
  return {
      with_query({"GET", "/v1/lines", Role::view, show_lines}),
      repeatable(with_query({"POST", "/v1/draw-and-pay", Role::enter, retrying<draw_and_pay>}))};
}

}  // namespace pledger::service
