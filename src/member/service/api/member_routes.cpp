// Listing and searching the consortium's members.
#include "service/api/orders.h"
#include "service/api/routes.h"
#include "service/api/search.h"

namespace pledger::service {
namespace {

constexpr size_t kMostMembersInAPage = 1'000;
constexpr size_t kNamesPerSlice = 2'000;

struct MemberListing {
  Context& context;
  Call::Ptr call;
  notes::Members members;
  std::string text;
  std::optional<notes::Role> role;
  size_t limit = 0;
  notes::MemberId next = 0;
  Slots::Slot slot{};
  std::vector<const notes::Member*> listed{};

  bool wants(const notes::Member& member) const {
    return (!role || role == member.role) &&
           (text.empty() || as_searched(member.name).find(text) != std::string::npos);
  }

  Result<> take_turn() && {
    auto member = members.from(next);
    for (size_t work = 0; work < kNamesPerSlice; ++work, ++member) {
      if (member == members.end()) return reply(nlohmann::json());
      if (wants(*member)) {
        if (listed.size() == limit) return reply(listed.back()->id);
        listed.push_back(&*member);
      }
      next = member->id + 1;
    }
    if (!slot) PLEDGER_TRY(context.search_slots.take().map([&](auto taken) { slot = taken; }));
    Context& owner = context;
    const Call::Ptr caller = call;
    owner.in_next_slice(
        caller, [rest = std::move(*this)]() mutable { return std::move(rest).take_turn(); });
    return {};
  }

  Result<> reply(nlohmann::json next_after) {
    const size_t count = listed.size();
    auto view = [kept = members, listed = std::move(listed)](size_t index) {
      return member_json(*listed[index]);
    };
    context.reply_with_list(call, "members", count, std::move(view),
                            {{"next_after", std::move(next_after)}});
    return {};
  }
};

Result<> list_members(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const size_t limit = query.number("limit", 1, kMostMembersInAPage).value_or(SIZE_MAX);
  const auto after = query.number("after", 0, notes::kMaxMembers);
  const std::string text = query.optional_text("search").value_or("");
  std::optional<notes::Role> role;
  if (query.has("role")) role = query.parsed("role", notes::parse_role);
  PLEDGER_TRY(query.check());
  if (text.size() > kMaxSearchBytes) return fail("bad_request", "`search` is too long");
  const auto head = current_seal(context);
  PLEDGER_TRY(head);
  const notes::Registry& registry = (*head)->registry();
  return MemberListing{.context = context,
                       .call = call,
                       .members = role == notes::Role::bank ? registry.banks() : registry.members(),
                       .text = as_searched(text),
                       .role = role,
                       .limit = limit,
                       .next = static_cast<notes::MemberId>(after ? *after + 1 : 0)}
      .take_turn();
}

}  // namespace

Routes member_routes() { return {with_query({"GET", "/v1/members", Role::view, list_members})}; }

}  // namespace pledger::service
