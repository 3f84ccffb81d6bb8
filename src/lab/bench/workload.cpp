#include "bench/workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files.h"
#include "bench/json_lines.h"

namespace pledger::bench {
namespace {

using nlohmann::json;

class WorkloadReader {
 public:
  Result<> take(const json& line) {
    const std::string op = line.at("op");
    if (op == "member") return take_member(line);
    return op == "open" ? take_limit(line) : take_request(op, line);
  }

  Workload workload;

 private:
  Result<> take_member(const json& line) {
    const std::string role = line.at("role");
    if (role != "bank" && role != "exporter") return fail("bad_line", "role is bank or exporter");
    const auto share = line.contains("share") ? amount_at(line, "share") : Amount{};
    PLEDGER_TRY(share);
    PLEDGER_TRY(directory_.add(line.at("party")));
    if (line.contains("region"))
      workload.regions[workload.opening.members.size()] = line.at("region");
    workload.opening.members.push_back({line.at("party"),
                                        role == "bank" ? notes::Role::bank : notes::Role::exporter,
                                        *share, line.value("small_notes", size_t{0})});
    return {};
  }

  Result<> take_limit(const json& line) {
    const auto limit = amount_at(line, "limit");
    const auto drawn = line.contains("drawn") ? amount_at(line, "drawn") : Amount{};
    PLEDGER_TRY(limit);
    PLEDGER_TRY(drawn);
    PLEDGER_TRY(directory_.find(line.at("party")));
    PLEDGER_TRY(directory_.find(line.at("bank")));
    workload.opening.limits.push_back({line.at("party"), line.at("bank"), *limit, *drawn});
    return {};
  }

  Result<> take_request(const std::string& op, const json& line) {
    const auto operation = pool::parse_operation(op);
    const auto party = directory_.find(line.at("party"));
    const auto amount = amount_at(line, "amount");
    PLEDGER_TRY(operation);
    PLEDGER_TRY(party);
    PLEDGER_TRY(amount);
    Request request{line.at("at"),           *operation,     *party,
                    line.value("clerk", ""), line.at("ref"), *amount};
    PLEDGER_TRY(notes::normalise_ref(request.ref));
    if (pool::has_counterparty(*operation)) {
      const auto to = directory_.find(line.at("to"));
      PLEDGER_TRY(to);
      request.to = *to;
    }
    workload.requests.push_back(std::move(request));
    return {};
  }

  Directory directory_;
};

std::string member_line(const Workload& workload, MemberId party) {
  const consortium::TestMember& member = workload.opening.members[party];
  const auto home = workload.regions.find(party);
  const std::string region =
      home == workload.regions.end() ? "" : R"(,"region":)" + quote(home->second);
  const std::string role =
      member.role == notes::Role::bank
          ? fmt::format(R"("role":"bank","share":"{}")", notes::to_string(member.share))
          : R"("role":"exporter")";
  const std::string small_notes =
      member.small_notes == 0 ? "" : fmt::format(R"(,"small_notes":{})", member.small_notes);
  return fmt::format(R"({{"op":"member","party":{},{}{}{}}})", quote(member.name), role,
                     small_notes, region);
}

std::string limit_line(const consortium::TestLimit& limit) {
  return fmt::format(R"({{"op":"open","party":{},"bank":{},"limit":"{}","drawn":"{}"}})",
                     quote(limit.party), quote(limit.bank), notes::to_string(limit.limit),
                     notes::to_string(limit.drawn));
}

std::string request_line(const Workload& workload, const Request& request) {
  const std::string to = request.to ? R"("to":)" + quote(workload.name_of(*request.to)) + "," : "";
  return fmt::format(R"({{"at":{:.6f},"op":"{}","party":{},"clerk":{},{}"ref":{},"amount":"{}"}})",
                     request.at_s, pool::to_string(request.operation),
                     quote(workload.name_of(request.party)), quote(request.clerk), to,
                     quote(request.ref), notes::to_string(request.amount));
}

}  // namespace

Directory::Directory(const Workload& workload) {
  for (const auto& member : workload.opening.members) ids_.emplace(member.name, ids_.size());
}

Result<> Directory::add(const std::string& name) {
  if (ids_.emplace(name, ids_.size()).second) return {};
  return fail("bad_line", fmt::format("{} is a member already", name));
}

Result<MemberId> Directory::find(const std::string& name) const {
  const auto found = ids_.find(name);
  if (found == ids_.end()) return fail("bad_line", fmt::format("{} has no member line", name));
  return found->second;
}

Result<Workload> read_workload(const std::filesystem::path& file) {
  WorkloadReader reader;
  PLEDGER_TRY(read_json_lines(file, [&](const json& line) { return reader.take(line); }));
  std::ranges::stable_sort(reader.workload.requests, {}, &Request::at_s);
  return std::move(reader.workload);
}

Result<> write_workload(const std::filesystem::path& file, const Workload& workload) {
  std::string text;
  for (MemberId party = 0; party < workload.opening.members.size(); ++party)
    text += member_line(workload, party) + '\n';
  for (const auto& limit : workload.opening.limits) text += limit_line(limit) + '\n';
  for (const auto& request : workload.requests) text += request_line(workload, request) + '\n';
  return write_file(file, as_bytes(text));
}

std::vector<pool::Balances> opening_balances(const Workload& workload) {
  const Directory directory(workload);
  std::vector<pool::Balances> balances;
  balances.reserve(workload.opening.members.size());
  for (const auto& member : workload.opening.members) balances.push_back({.room = member.share});
  for (const auto& [party, bank, limit, drawn] : workload.opening.limits) {
    balances[*directory.find(bank)].room -= limit;
    balances[*directory.find(party)] += {limit - drawn, drawn, drawn};
  }
  return balances;
}

}  // namespace pledger::bench
