#include "service/api/open_requests.h"

#include "service/api/search.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using Requests = wallet::RecordsByTicket;

constexpr size_t kMaxListed = 1'000;
constexpr size_t kComparisonsPerSlice = 2'000;

struct Listing {
  Context& context;
  Call::Ptr call;
  const Requests& requests;
  Search search;
  size_t limit = 0;
  bool is_oldest_first = true;
  std::optional<wallet::Ticket> passed;  // The last request that was looked at.
  json beside;
  Slots::Slot slot{};
  std::vector<std::pair<RequestState, bool /*is a pair*/>> listed{};

  Requests::const_iterator next() const {
    if (is_oldest_first) return passed ? requests.upper_bound(*passed) : requests.begin();
    const auto after = passed ? requests.lower_bound(*passed) : requests.end();
    return after == requests.begin() ? requests.end() : std::prev(after);
  }

  void take_turn() && {
    for (size_t work = 0; work < kComparisonsPerSlice; work += 1 + search.text.size()) {
      const auto request = next();
      if (request == requests.end()) return reply(json());
      const wallet::RequestRecord& record = *request->second;
      if (search.finds(record.state()) || (record.second && search.finds(record.second->state()))) {
        if (listed.size() == limit) return reply(passed->value);
        listed.emplace_back((record.second ? *record.second : record).state(),
                            record.second != nullptr);
      }
      passed = request->first;
    }
    std::move(*this).go_on_later();
  }

  void go_on_later() && {
    if (!slot) {
      auto taken = context.search_slots.take();
      if (!taken) return call->send_error(taken.error());
      slot = std::move(*taken);
    }
    Context& owner = context;
    const Call::Ptr caller = call;
    owner.in_next_slice(caller, [rest = std::move(*this)]() mutable {
      std::move(rest).take_turn();
      return Result<>();
    });
  }

  // Whoever sees a request here may rely on it, so it must be saved.
  void reply(json next_after) {
    json rest{{"count", requests.size()}, {"next_after", std::move(next_after)}};
    rest.update(beside);
    context.wallet.store().when_durable([&context = context, call = call,
                                         listed = std::move(listed),
                                         rest = std::move(rest)]() mutable {
      if (call->is_answered()) return;
      const size_t count = listed.size();
      auto view = [&context, views = context.views(), listed = std::move(listed)](size_t index) {
        const auto& [state, is_pair] = listed[index];
        json shown = views.state(state);
        if (is_pair)
          shown["operation"] = context.wallet.catalogue().name_of_pair(state.request.operation);
        if (context.audit_trail.was_removed_since(state.clerk, state.entered_ms))
          shown["clerk_removed"] = true;
        return shown;
      };
      context.reply_with_list(call, "requests", count, std::move(view), std::move(rest));
    });
  }
};

}  // namespace

Result<> list_open(Context& context, const Call::Ptr& call, const Requests& requests, json beside) {
  Input query = query_of(*call);
  const size_t limit = query.number("limit", 1, kMaxListed).value_or(50);
  const std::string order = query.optional_text("order").value_or("oldest");
  std::optional<wallet::Ticket> after;
  if (const auto number = query.number("after", 0, INT64_MAX)) after = wallet::Ticket{*number};
  auto search = Search::read(context, query);
  PLEDGER_TRY(search);
  if (order != "oldest" && order != "newest") {
    return fail("bad_request", "`order` is oldest or newest");
  }
  Listing{context,           call,  requests,         std::move(*search), limit,
          order == "oldest", after, std::move(beside)}
      .take_turn();
  return {};
}

}  // namespace pledger::service
