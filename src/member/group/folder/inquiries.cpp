#include "group/folder/inquiries.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "group/entries.h"
#include "group/folder/member_disk.h"
#include "net/http_client.h"

namespace pledger::group {
namespace {

// The answer only decides refusals, so it needs no proof of who gave it.
Result<net::HttpResponse> ask(const net::Tls& tls, const net::Address& address, const char* path) {
  return net::fetch(address, tls, {.target = path}, std::chrono::seconds(3));
}

Result<net::Tls> tls_for_asking() {
  return net::Tls::make({.any_host = true, .admits_strangers = true});
}

// Null if no member answers there.
Result<nlohmann::json> ask_status_at(const net::Address& address) {
  const auto tls = tls_for_asking();
  PLEDGER_TRY(tls);
  const auto response = ask(*tls, address, "/groupz");
  if (!response) return nlohmann::json();
  auto status = nlohmann::json::parse(response->body, nullptr, false);
  return status.is_object() && status.contains("member") ? status : nlohmann::json();
}

// Null if that member does not answer at its address.
Result<nlohmann::json> ask_status(const Roster& roster, NodeId id) {
  return ask_status_at(roster.seats[id].address).map([&](const nlohmann::json& status) {
    return !status.is_null() && status["member"] == id ? status : nlohmann::json();
  });
}

auto refusal_for_blank(const Source& source, NodeId blank, NodeId replaced) {
  return fail("alone", fmt::format("member {} is blank, and a new member needs both others, so "
                                   "nothing was changed. Bring member {} back. If it is lost, stop "
                                   "member {} and run `pledger {} group go-alone` on member {}",
                                   blank, replaced, blank, source.kind.noun(),
                                   0 + 1 + 2 - blank - replaced));
}

// By what member `id` last said to the one whose status this is.
bool is_fetching(const nlohmann::json& status, NodeId id) {
  if (status.at("member") == id && status.value("state", "") == "copying") return true;
  return std::ranges::count(status.value("fetching_at", std::vector<NodeId>()), id) > 0;
}

auto refusal_for_stores(const Source& source, NodeId replaced) {
  if (&source.kind == &wallets()) {
    return fail("alone", fmt::format("both other members need a copy of the store, which only "
                                     "member {0} can give, so nothing was changed. Bring member "
                                     "{0} back. If it is lost, restore a backup",
                                     replaced));
  }
  return fail("alone",
              fmt::format("neither other member says that it holds every store, and only member "
                          "{0} may have some, so nothing was changed. Wait until `fetching_at` in "
                          "/groupz no longer lists both, or bring member {0} back. If it is lost, "
                          "give --accept-loss, and restore the wallets whose problem is then "
                          "`storage`",
                          replaced));
}

Result<LogExtent> ask_extent(const Source& source, const Seat& seat) {
  return tls_for_asking()
      .and_then([&](const net::Tls& tls) { return ask(tls, seat.address, kExtentPath); })
      .and_then([&](const auto& answer) { return decrypt(key_of_group(source.seed), answer.body); })
      .and_then(decode<LogExtent>);
}

// A replaced member that runs again is never told so, and its address may lead to its successor.
Result<> check_is_not_replaced(const Source& source, const Member& member) {
  const auto tls = tls_for_asking();
  PLEDGER_TRY(tls);
  Roster newest = member.roster;
  for (const Seat& seat : member.roster.seats) {
    const auto theirs = ask(*tls, seat.address, kRosterPath)
                            .and_then([&](const auto& answer) {
                              return decrypt(key_of_group(source.seed), answer.body);
                            })
                            .and_then(decode<Roster>);
    if (theirs) newest.merge(*theirs);
  }
  if (newest.seats[member.self].authority_pem == member.authority.certificate_pem) return {};
  return fail(
      "replaced",
      "this member has itself been replaced, so nothing was changed. Wipe this machine, and "
      "run this on one of the present members");
}

// The taker's store must reach the start of its log. If the giver's log ends before that, neither
// has the entries between, and no leader that they elect can change that.
Result<> check_can_give_copy(const Source& source, const Roster& roster, NodeId giver,
                             NodeId taker) {
  // In this order, so that a group which is moving on is not refused.
  const auto wanted = ask_extent(source, roster.seats[taker]);
  const auto held = ask_extent(source, roster.seats[giver]);
  if (!wanted || !held || held->last >= wanted->base) return {};
  return fail("alone",
              fmt::format("member {0} needs a copy of the store, and member {1} is too far behind "
                          "to give one, so nothing was changed. Bring member {2} back. If it is "
                          "lost, restore a backup, or stop both and run `pledger {3} group "
                          "go-alone` on member {1}",
                          taker, giver, 0 + 1 + 2 - taker - giver, source.kind.noun()));
}

}  // namespace

// If another member answers at its address, the two may have been given each other's machines.
Result<> check_is_gone(const Roster& roster, NodeId id) {
  net::Address address = roster.seats[id].address;
  auto status = ask_status_at(address);
  PLEDGER_TRY(status);
  for (NodeId other = 0; other < kMembers; ++other) {
    if (other == id || (*status)["member"] != other) continue;
    address = roster.seats[other].address;
    status = ask_status_at(address);
    break;
  }
  PLEDGER_TRY(status);
  if ((*status)["member"] != id) return {};
  return fail("alive", fmt::format("member {} is running at {}, so nothing was changed. If it is "
                                   "really to be given up, stop it first",
                                   id, to_string(address)));
}

Result<> check_two_are_left(const Source& source, const Member& survivor, NodeId replaced,
                            Loss loss) {
  // Its address in the roster may lead here only from other machines.
  Roster roster = survivor.roster;
  roster.seats[survivor.self].address = service::local_address(source.config.listen);
  auto own = ask_status(roster, survivor.self);
  PLEDGER_TRY(own);
  // Whether or not it answers, since its successor may have its address.
  if (member_is_running(source) == false) {
    return fail("stopped",
                "this member is stopped, and a new member needs both others, so nothing was "
                "changed. Start it, and run this again");
  }
  PLEDGER_TRY(check_is_not_replaced(source, survivor));
  if (own->is_null()) {
    return fail("stopped", fmt::format("this member does not answer at {}, so nothing was changed. "
                                       "Wait until it has started, and run this again",
                                       to_string(roster.seats[survivor.self].address)));
  }
  if ((*own)["blank"] == true) return refusal_for_blank(source, survivor.self, replaced);
  const NodeId third = 0 + 1 + 2 - survivor.self - replaced;
  auto status = ask_status(roster, third);
  PLEDGER_TRY(status);
  const bool third_answers = !status->is_null();
  if ((*status)["blank"] == true) return refusal_for_blank(source, third, replaced);
  const bool is_third_known = third_answers || !(*own)["leader"].is_null();  // Despite a firewall.
  if (loss == Loss::refused && is_third_known && is_fetching(*own, survivor.self) &&
      is_fetching(third_answers ? *status : *own, third)) {
    return refusal_for_stores(source, replaced);
  }
  if ((*own)["state"] == "copying" && third_answers) {
    PLEDGER_TRY(check_can_give_copy(source, roster, third, survivor.self));
  }
  if ((*status)["state"] == "copying") {
    PLEDGER_TRY(check_can_give_copy(source, roster, survivor.self, third));
  }
  if (is_third_known) return {};
  return fail("alone", fmt::format("member {} does not answer either, and a new member needs both "
                                   "others, so nothing was changed. Start that member. If it is "
                                   "lost too, run `pledger {} group go-alone`",
                                   third, source.kind.noun()));
}

}  // namespace pledger::group
