#include <fmt/format.h>

#include "cli/lab/verbs.h"
#include "cli/options.h"
#include "cluster/cluster.h"
#include "cluster/files.h"
#include "cluster/sample.h"
#include "cluster/validator_changes.h"
#include "discovery/discovery.h"
#include "service/folder/folder.h"
#include "validator/server/keys.h"

namespace pledger::cli {
namespace {

using cluster::Cluster;
using cluster::Kind;
using cluster::Layout;
using cluster::Part;

struct ClusterOptions {
  std::filesystem::path folder = "run";
  cluster::Plan plan;
  uint32_t banks = 2;
  uint32_t exporters = 3;
  uint32_t wallets = 10;
  uint32_t hosted = 0;
  uint32_t proving_ms = 1000;
  std::vector<std::string> only;
  std::string leaver;
  std::vector<std::tuple<std::string, std::string, std::string>> add;
  std::vector<std::string> remove;
  bool json = false;
};

Result<Layout> lay_out(const ClusterOptions& options) {
  cluster::Plan plan = options.plan;
  plan.consortium = cluster::sample_consortium(options.banks, options.exporters);
  plan.proving_time = std::chrono::milliseconds(options.proving_ms);
  if (plan.has_light_exporters && plan.format >= ledger::Format::v3)
    plan.history.format = plan.format;
  const size_t hosted = std::max<size_t>(options.hosted, plan.is_host_in_group);
  if (hosted > options.exporters) return fail("bad_option", "--hosted is more than --exporters");
  for (size_t left = plan.consortium.members.size(); const auto& member : plan.consortium.members) {
    if (left-- <= hosted) {
      plan.hosted.push_back(member.name);
    } else if (plan.wallets.size() < options.wallets) {
      plan.wallets.push_back(member.name);
    }
  }
  for (const std::string& party : plan.groups) {
    if (std::ranges::count(plan.hosted, party) > 0)
      return fail("bad_option", party + " is hosted, and so has no group of its own");
    if (std::ranges::count(plan.wallets, party) > 0) continue;
    plan.wallets.push_back(party);
  }
  return Layout::create(options.folder, plan);
}

Result<std::vector<Part>> find_parts(const Layout& layout, const std::vector<std::string>& names) {
  const std::vector<Part> all = layout.parts();
  std::vector<Part> parts;
  for (const std::string& name : names) {
    const auto found =
        std::ranges::find(all, name, [&](Part part) { return layout.name_of(part); });
    if (found == all.end()) {
      return fail("no_part",
                  fmt::format("there is no '{}'; a part is named like validators/00", name));
    }
    parts.push_back(*found);
  }
  return parts;
}

nlohmann::json describe(const Cluster& cluster, const status::Survey& survey) {
  const Layout& layout = cluster.layout();
  nlohmann::json all = to_json(survey);
  all["relays"] = all["wallets"] = all["archives"] = all["hosts"] = nlohmann::json::array();
  for (const Part part : layout.parts()) {
    nlohmann::json& entry = all[fmt::format("{}s", to_string(part.kind))][part.index];
    entry["folder"] = layout.folder_of(part);
    entry["url"] = "https://" + to_string(layout.addresses().of(part.kind)[part.index]);
    entry["pid"] = nullptr;
    if (const auto pid = cluster.pid_of(part)) entry["pid"] = *pid;
    if (part.kind == Kind::wallet) entry["name"] = layout.addresses().wallet_names[part.index];
  }
  return all;
}

// The layout's set lacks what `change-validators` or a wallet has enacted.
Result<status::Survey> survey_present_validators(const Layout& layout) {
  const std::vector<net::Address>& addresses = layout.addresses().validators;
  const ledger::SharedSet set =
      discovery::ask_for_updates(layout.validators(), cluster::member_addresses(layout));
  return discovery::trust_members(*set, discovery::Expired::admitted).map([&](const net::Tls& tls) {
    return status::take_survey(set, addresses, tls);
  });
}

Result<> show(const Cluster& cluster, bool json) {
  const auto survey = survey_present_validators(cluster.layout());
  PLEDGER_TRY(survey);
  if (json) {
    fmt::print("{}\n", describe(cluster, *survey).dump(2));
    return {};
  }
  fmt::print("{}\n", to_text(*survey));
  const Layout& layout = cluster.layout();
  for (const Part part : layout.parts()) {
    if (part.kind == Kind::validator) continue;
    fmt::print("{:<24} https://{}  {}\n", layout.name_of(part),
               to_string(layout.addresses().of(part.kind)[part.index]),
               cluster.pid_of(part) ? "running" : "stopped");
  }
  if (!layout.addresses().wallets.empty() || !layout.addresses().hosts.empty()) {
    fmt::print("Each wallet's sign-in is in {}.\n",
               (layout.folder() / "wallets/NAME" / service::kAdminLoginFile).string());
  }
  return {};
}

Result<> start(const ClusterOptions& options, bool has_plan) {
  const bool laid_out = exists(options.folder / cluster::kAddressesFile);
  if (laid_out && has_plan) {
    return fail("exists", fmt::format("{} already holds a cluster: start it with no options, or "
                                      "choose another folder",
                                      options.folder.string()));
  }
  const auto layout =
      laid_out || !options.only.empty() ? Layout::open(options.folder) : lay_out(options);
  PLEDGER_TRY(layout);
  const auto parts = find_parts(*layout, options.only);
  PLEDGER_TRY(parts);
  Cluster cluster(*layout, {.detached = true});
  for (const Part part : *parts) PLEDGER_TRY(cluster.start(part));
  for (const Part part : *parts) PLEDGER_TRY(cluster.await_ready(part));
  if (parts->empty()) {
    PLEDGER_TRY(cluster.start().or_else([&](const Error&) {
      if (!laid_out) cluster.stop();
    }));
  }
  return show(cluster, options.json);
}

Result<> stop(const ClusterOptions& options) {
  const auto layout = Layout::open(options.folder);
  PLEDGER_TRY(layout);
  const auto parts = find_parts(*layout, options.only);
  PLEDGER_TRY(parts);
  Cluster cluster(*layout, {.detached = true});
  for (const Part part : *parts) cluster.stop(part);
  if (parts->empty()) cluster.stop();
  return {};
}

Result<> add_validator(const ClusterOptions& options) {
  return cluster::add_validator(options.folder).map([](Part part) {
    fmt::print("validators/{:02} has joined, and votes.\n", part.index);
  });
}

Result<> remove_validator(const ClusterOptions& options) {
  const auto parts = Layout::open(options.folder).and_then([&](const Layout& layout) {
    return find_parts(layout, {options.leaver});
  });
  PLEDGER_TRY(parts);
  PLEDGER_TRY(cluster::remove_validator(options.folder, parts->front()));
  fmt::print("{} has left. Its keys and its disk are destroyed.\n", options.leaver);
  return {};
}

CLI::App* add_plan_options(CLI::App& verb, ClusterOptions& options) {
  CLI::App* group = verb.add_option_group("A new cluster");
  group->option_defaults()->always_capture_default();
  group->add_option("--validators", options.plan.validators)->check(CLI::Range(1, 1000));
  group->add_option("--relays", options.plan.relays)->check(CLI::Range(0, 100));
  group->add_option("--archives", options.plan.archives)->check(CLI::Range(0, 10));
  group->add_option("--banks", options.banks)->check(CLI::Range(1, 1000));
  group->add_option("--exporters", options.exporters)->check(CLI::Range(0, 100'000));
  group->add_option("--wallets", options.wallets, "How many members get a wallet, banks first");
  group->add_option("--group", options.plan.groups, "A member whose wallet is a group of three");
  group->add_option("--hosted", options.hosted, "So many exporters, the last, share a host");
  group->add_flag("--host-group", options.plan.is_host_in_group, "That host is a group of three");
  group->add_flag("--light", options.plan.has_light_exporters, "Exporters read the light feed");
  group->add_option("--proving-ms", options.proving_ms, "The CPU time of a proof");
  group->add_option("--history-notes", options.plan.history.notes, "Age the ledger first");
  group
      ->add_option("--whole-history-mib", options.plan.history.whole_mib,
                   "Among 7 or more validators, older history is coded")
      ->capture_default_str();
  group->add_option("--old-disks", options.plan.old_disks,
                    "How many disks may be old at once; the largest minority by default");
  group->add_option("--format", options.plan.format,
                    "Of the ledger: give an earlier one to rehearse the switch");
  group->add_option("--verifiers", options.plan.verifiers,
                    "Of each proof: 2 by default, 0 for all");
  return group;
}

Result<> change_validators(const ClusterOptions& options) {
  ledger::ValidatorChange change{.remove = options.remove};
  for (const auto& [file, peer_address, client_address] : options.add) {
    const auto info = validator::read_public_file(file);
    PLEDGER_TRY(info);
    change.add.push_back({*info, peer_address, client_address});
  }
  PLEDGER_TRY(cluster::change_validators(options.folder, change));
  fmt::print("The act has committed. `pledger status` says what the change waits for.\n");
  return {};
}

}  // namespace

void add_cluster_verb(CLI::App& app) {
  auto options = std::make_shared<ClusterOptions>();
  CLI::App* verb = app.add_subcommand(kCluster.name, kCluster.help);
  verb->require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose) {
    CLI::App* action = verb->add_subcommand(name, purpose);
    action->add_option("folder", options->folder, "The cluster's folder")->capture_default_str();
    return action;
  };

  CLI::App* starting = add("start", "Make a cluster if the folder has none, and start it");
  const CLI::App* plan = add_plan_options(*starting, *options);
  on_run(*starting, [options, plan] { return start(*options, plan->count_all() > 0); });

  CLI::App* showing = add("status", "Show each part");
  on_run(*showing, [options] {
    return Layout::open(options->folder).and_then([&](const Layout& layout) {
      return show(Cluster(layout, {.detached = true}), options->json);
    });
  });

  CLI::App* stopping = add("stop", "Stop the cluster, and keep its folder");
  on_run(*stopping, [options] { return stop(*options); });

  on_run(*add("add-validator", "Make one more validator, and have the banks admit it"),
         [options] { return add_validator(*options); });
  CLI::App* removing = add("remove-validator", "Have the banks remove a validator, and stop it");
  removing->add_option("validator", options->leaver, "Such as validators/02")->required();
  on_run(*removing, [options] { return remove_validator(*options); });
  CLI::App* changing =
      add("change-validators", "Only have the banks enact a change, for validators elsewhere");
  changing->add_option("--add", options->add,
                       "Its validator.json, and HOST:PORT for peers and for HTTPS");
  changing->add_option("--remove", options->remove, "Its name");
  on_run(*changing, [options] { return change_validators(*options); });

  CLI::App* laying = add("lay-out", "Only make the folders, which may run on other machines");
  add_plan_options(*laying, *options);
  add_addresses(*laying, "--validator-hosts", options->plan.validator_hosts,
                "The first of each one's two ports");
  add_addresses(*laying, "--relay-hosts", options->plan.relay_hosts,
                "The first of each one's two ports");
  on_run(*laying, [options] { return lay_out(*options).map([](const Layout&) {}); });

  for (CLI::App* action : {starting, showing})
    action->add_flag("--json", options->json, "Print JSON");
  for (CLI::App* action : {starting, stopping}) {
    action->add_option("--only", options->only, "Just these parts, such as validators/02");
  }
}

}  // namespace pledger::cli
