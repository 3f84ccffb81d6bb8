#include "status/survey.h"

#include <fmt/format.h>

#include <latch>

#include "discovery/discovery.h"
#include "ledger/old_disks.h"
#include "net/http_client.h"
#include "status/region_loss.h"

namespace pledger::status {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Standing, id, role, term, trusted, ready, serving, seal,
                                   position, coded_through, holds_all_shards, shards_missing,
                                   coding, may_fail, waiting_for, disk_low, clock_error_ms,
                                   certificate_expiry, problem, phase, change, format_awaits,
                                   commits_are_stuck, release, no_link_to, needs_recovery,
                                   old_disks, old_disks_wanted, epoch, segments_gone, growth_limit,
                                   region)

namespace {

constexpr Duration kPatience = std::chrono::seconds(2);

bool has_expired(const Standing& standing) {
  return standing.certificate_expiry < std::time(nullptr);
}

std::string state_of(const Standing& standing) {
  if (standing.phase != "voting") return standing.phase;
  if (!standing.trusted) return "recovering";
  if (!standing.holds_all_shards) return "rebuilding";
  if (!standing.problem.empty()) return "failing";
  return standing.serving ? standing.role : "no leader";
}

std::string warnings_of(const Standing& standing, const Survey& survey) {
  constexpr std::chrono::days kNotice{30};
  const auto soon =
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + kNotice);
  std::string warnings;
  if (standing.shards_missing > 0) {
    warnings += fmt::format("  it lacks {} shards", standing.shards_missing);
  }
  if (standing.segments_gone > 0) {
    warnings += fmt::format("  {} segments of history are lost", standing.segments_gone);
  }
  std::vector<uint32_t> unlinked = standing.no_link_to;
  std::erase_if(unlinked, [&](uint32_t id) {  // One that is down has its own row.
    return id >= survey.validators.size() || !survey.validators[id];
  });
  if (!unlinked.empty())
    warnings += fmt::format("  it has no link to {}", fmt::join(unlinked, ", "));
  if (standing.disk_low) warnings += "  its disk is nearly full";
  if (standing.clock_error_ms != 0) {
    warnings += fmt::format("  its clock is {} s {} the majority's",
                            std::abs(standing.clock_error_ms) / 1000,
                            standing.clock_error_ms > 0 ? "ahead of" : "behind");
  }
  if (standing.certificate_expiry < soon) warnings += "  renew its certificate";
  return standing.problem.empty() ? warnings : warnings + "  " + standing.problem;
}

// A rolling upgrade is over when this names one release.
std::string releases_of(const Survey& survey) {
  std::map<std::string, std::vector<uint32_t>> runners;
  for (const Result<Standing>& one : survey.validators) {
    if (one) runners[one->release].push_back(one->id);
  }
  std::string text;
  for (const auto& [release, ids] : runners) {
    text += runners.size() == 1
                ? fmt::format("Those that answer run release {}.\n", release)
                : fmt::format("Release {} runs on {}.\n", release, fmt::join(ids, ", "));
  }
  return text;
}

std::string bound_of(const Survey& survey) {
  const Standing* leader = survey.leader();
  if (leader == nullptr) return "";
  return fmt::format(
      "The bound on old disks is {}{}, so a start after a power cut needs {} validators.\n",
      leader->old_disks,
      leader->old_disks < leader->old_disks_wanted
          ? fmt::format(", to which the smallest set that has voted caps {}",
                        leader->old_disks_wanted)
          : "",
      ledger::needed_for_cold_start(survey.set->voters().size(), leader->old_disks));
}

std::string growth_of(const Survey& survey) {
  const Standing* leader = survey.leader();
  const size_t voters = survey.set->voters().size();
  if (leader == nullptr || leader->growth_limit == 0 || voters <= leader->growth_limit) return "";
  return fmt::format(
      "These {} validators have outgrown their limit of {}. If {} machines of the smallest earlier "
      "set run on old or blank disks, they may reverse a commit, so destroy their images.\n",
      voters, leader->growth_limit, leader->growth_limit / 2);
}

size_t count_answering(const Survey& survey) {
  return std::ranges::count_if(survey.validators, [](auto& one) { return !!one; });
}

bool is_followed(const Standing& leader, const Survey& survey) {
  size_t answering = 0;
  size_t following = 0;
  for (const size_t id : survey.set->voters()) {
    const Result<Standing>& one = survey.validators[id];
    answering += one ? 1 : 0;
    following += one && one->term == leader.term && one->leader == leader.id ? 1 : 0;
  }
  return ledger::is_majority(following, answering) &&
         following >= std::min<size_t>(2, survey.set->voters().size());
}

bool has_room(const Result<Standing>& one) { return one && one->serving && !one->disk_low; }

bool takes_calls(const Result<Standing>& one) { return has_room(one) && !has_expired(*one); }

std::string verdict(const Survey& survey) {
  const std::string count = fmt::format("{} of {} validators answer", count_answering(survey),
                                        survey.set->members().size());
  if (survey.can_commit()) {
    return fmt::format("The cluster can commit. {}, and {} more may fail.", count,
                       survey.may_fail());
  }
  if (survey.leader() != nullptr) {
    return fmt::format("The cluster cannot commit. {}, but {}.", count,
                       std::ranges::any_of(survey.validators, has_room)
                           ? "no relay can connect past their expired certificates"
                           : "all their disks are nearly full");
  }
  const auto waiting = std::ranges::find_if(
      survey.validators, [](auto& one) { return one && !one->waiting_for.empty(); });
  if (waiting == survey.validators.end())
    return fmt::format("The cluster cannot commit. {}.", count);
  return fmt::format("The cluster cannot commit. {}, and they wait for {}.", count,
                     fmt::join((*waiting)->waiting_for, ", "));
}

}  // namespace

Result<Standing> read_standing(const Result<net::HttpResponse>& response, size_t id,
                               uint64_t epoch) {
  PLEDGER_TRY(response);
  try {
    auto json = nlohmann::json::parse(response->body);
    for (const char* words : {"needs_recovery", "problem", "change", "release"}) {
      if (json[words].is_null()) json[words] = "";
    }
    json.emplace("growth_limit", 0);
    json.emplace("region", nlohmann::json::array());
    auto standing = json.get<Standing>();
    if (!json["leader"].is_null()) standing.leader = json["leader"].get<uint32_t>();
    // Relays and wallets have left it, whatever it still commits among its old peers.
    if (standing.epoch < epoch) {
      standing.ready = standing.serving = false;
      standing.problem = "it has not installed the newest recovery act";
    }
    // It goes on over the connections that it has, but counts in no margin.
    if (standing.problem.empty() && has_expired(standing)) {
      standing.problem = "its certificate has expired, so it can make no new connection";
    }
    if (standing.id == id) return standing;
    return fail("wrong_validator",
                fmt::format("validator {} answers at this address", standing.id));
  } catch (const nlohmann::json::exception&) {
    return fail("bad_status", fmt::format("it gave no status (HTTP {})", response->status));
  }
}

const Standing* Survey::leader() const {
  const Standing* latest = nullptr;
  for (const Result<Standing>& one : validators) {
    if (!one || one->role != "leader" || one->epoch < set->epoch()) continue;
    if (!is_followed(*one, *this)) continue;
    if (latest == nullptr || one->term > latest->term) latest = &*one;
  }
  return latest != nullptr && latest->serving && !latest->commits_are_stuck ? latest : nullptr;
}

bool Survey::can_commit() const {
  return leader() != nullptr && std::ranges::any_of(validators, takes_calls);
}

// The leader takes a moment to miss a validator, so one that did not answer us counts as failed.
uint32_t Survey::may_fail() const {
  const Standing* leading = leader();
  const size_t majority = set->voters().size() / 2 + 1;
  const size_t trusted =
      std::ranges::count_if(validators, [](auto& one) { return one && one->counts_in_margin(); });
  if (!can_commit() || trusted < majority) return 0;
  const size_t spare =
      std::min<size_t>(trusted - majority, std::ranges::count_if(validators, takes_calls) - 1);
  return std::min(leading->may_fail, static_cast<uint32_t>(spare));
}

// One validator may be wrong or lie, so most of those that answer must say it.
std::optional<std::string> Survey::needs_recovery() const {
  const auto says_so = [](const Result<Standing>& one) {
    return one && !one->needs_recovery.empty();
  };
  if (can_commit() ||
      !ledger::is_majority(std::ranges::count_if(validators, says_so), count_answering(*this)))
    return std::nullopt;
  return (*std::ranges::find_if(validators, says_so))->needs_recovery;
}

Survey take_survey(const ledger::SharedSet& set, std::span<const net::Address> configured,
                   const net::Tls& tls) {
  Survey survey{set};
  for (size_t id = 0; id < set->ever().size(); ++id) {
    survey.addresses.push_back(discovery::address_of(*set, configured, id));
    survey.validators.emplace_back(fail("removed", "it has been removed"));
  }
  std::latch unanswered(std::ssize(set->members()));
  net::EventLoop loop("survey");
  std::vector<std::unique_ptr<net::HttpClient>> clients;
  loop.call([&] {
    for (const size_t id : set->members()) {
      clients.emplace_back(net::HttpClient::open(loop, {survey.addresses[id], tls}))
          ->request({.target = "/v1/status"}, kPatience, [&, id](const auto& response) {
            survey.validators[id] = read_standing(response, id, set->epoch());
            unanswered.count_down();
          });
    }
  });
  unanswered.wait();
  return survey;
}

std::string to_text(const Survey& survey) {
  constexpr std::string_view kRow = "{:>3}  {:<24} {:<11} {:>6} {:>10} {:>12}{}\n";
  std::string text = fmt::format(kRow, "id", "address", "state", "term", "seal", "position", "");
  for (const size_t id : survey.set->members()) {
    const Result<Standing>& one = survey.validators[id];
    const std::string address = to_string(survey.addresses[id]);
    text += one ? fmt::format(kRow, id, address, state_of(*one), one->term, one->seal,
                              one->position, warnings_of(*one, survey))
                : fmt::format("{:>3}  {:<24} down ({})\n", id, address, one.error().message);
  }
  if (const Standing* leader = survey.leader(); leader != nullptr && !leader->change.empty()) {
    text += fmt::format("The validators are changing: {}.\n", leader->change);
  }
  if (const Standing* leader = survey.leader();
      leader != nullptr && !leader->format_awaits.empty()) {
    text += fmt::format("The ledger's new format waits for {} to run a release that has it.\n",
                        fmt::join(leader->format_awaits, ", "));
  }
  text += releases_of(survey) + bound_of(survey) + growth_of(survey) +
          warning_of_fatal_region(survey) + verdict(survey) + "\n";
  if (const auto cause = survey.needs_recovery()) {
    text += fmt::format(
        "The cause is that {}. If that cannot be put right, the cure is `pledger recovery "
        "draft`, as in the runbook's \"Recovering the ledger\".\n",
        *cause);
  } else if (const size_t answering = count_answering(survey);
             answering > 0 && !survey.can_commit() &&
             !ledger::is_majority(answering, survey.set->voters().size())) {
    text +=
        "If those that are down have lost their disks for good, the cure is `pledger recovery "
        "draft`.\n";
  }
  return text;
}

nlohmann::json to_json(const Survey& survey) {
  nlohmann::json validators = nlohmann::json::array();
  for (size_t id = 0; id < survey.validators.size(); ++id) {
    const Result<Standing>& one = survey.validators[id];
    nlohmann::json entry =
        one ? nlohmann::json(*one)
            : nlohmann::json{{"id", id},
                             {"role", survey.set->is_member(id) ? "down" : "removed"},
                             {"ready", false},
                             {"error", one.error().message}};
    if (one && one->leader) entry["leader"] = *one->leader;
    entry["name"] = survey.set->ever()[id].info.name;
    entry["address"] = to_string(survey.addresses[id]);
    validators.push_back(std::move(entry));
  }
  const Standing* leader = survey.leader();
  return {{"can_commit", survey.can_commit()},
          {"leader", leader != nullptr ? nlohmann::json(leader->id) : nlohmann::json()},
          {"may_fail", survey.may_fail()},
          {"fatal_region", fatal_region(survey)},
          {"needs_recovery", survey.needs_recovery().has_value()},
          {"epoch", survey.set->epoch()},
          {"validators", validators}};
}

}  // namespace pledger::status
