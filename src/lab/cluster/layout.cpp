#include "cluster/layout.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/files.h"
#include "cluster/files.h"
#include "discovery/discovery.h"
#include "net/http.h"

namespace pledger::cluster {

namespace fs = std::filesystem;

config::Settings settings_of(Addresses& addresses) {
  return {
      {"validators", &addresses.validators, "Each validator's HTTPS address.", config::kRequired},
      {"relays", &addresses.relays, "Each relay's address."},
      {"feed_relays", &addresses.feed_relays,
       "Move a relay's address here, and the benchmark's wallets use it only for the feed."},
      {"wallet_names", &addresses.wallet_names, "The members that have a wallet here."},
      {"wallets", &addresses.wallets, "The address of each of those wallets."},
      {"archives", &addresses.archives, "Each archive's address."},
      {"hosts", &addresses.hosts, "The address of each of the host's machines."},
      {"hosted_names", &addresses.hosted_names, "The host's members, in order."}};
}

std::string_view to_string(Kind kind) {
  return std::array{"validator", "relay", "wallet", "archive", "host"}[static_cast<size_t>(kind)];
}

Result<Layout> Layout::open(const fs::path& folder) {
  Layout layout;
  layout.folder_ = fs::absolute(folder);
  if (!exists(folder / kAddressesFile)) {
    return fail("no_cluster", fmt::format("{} holds no cluster", folder.string()));
  }
  PLEDGER_TRY(config::read_settings(folder / kAddressesFile, settings_of(layout.addresses_)));
  const auto charter = read_file(folder / kCharterFile).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  const auto office = layout.read_office().and_then(net::ClientIssuer::make);
  PLEDGER_TRY(office);
  layout.validators_ = discovery::load_set(*charter, folder / kSetFile);
  for (auto& known = layout.addresses_.validators;
       known.size() < layout.validators_->ever().size();) {
    known.push_back(discovery::address_of(*layout.validators_, {}, known.size()));
  }
  const auto tls = discovery::trust_members(*layout.validators_);
  PLEDGER_TRY(tls);
  if (layout.addresses_.wallets.size() != layout.addresses_.wallet_names.size()) {
    return fail("bad_config", fmt::format("{}: give one address for each wallet", kAddressesFile));
  }
  layout.charter_ = *charter;
  layout.office_ = *office;
  layout.validator_tls_ = *tls;
  return layout;
}

Result<net::Identity> Layout::read_office() const {
  return net::read_identity(folder_ / kOfficeFile);
}

std::vector<Part> Layout::parts() const {
  std::vector<Part> parts;
  for (const Kind kind : kKinds) std::ranges::copy(this->parts(kind), std::back_inserter(parts));
  return parts;
}

std::vector<Part> Layout::parts(Kind kind) const {
  std::vector<Part> parts(addresses_.of(kind).size());
  for (uint32_t index = 0; index < parts.size(); ++index) parts[index] = {kind, index};
  if (kind == Kind::validator)
    std::erase_if(parts, [&](Part part) { return !validators_->is_member(part.index); });
  return parts;
}

const std::vector<net::Address>& Addresses::of(Kind kind) const {
  if (kind == Kind::validator) return validators;
  if (kind == Kind::archive) return archives;
  if (kind == Kind::host) return hosts;
  return kind == Kind::relay ? relays : wallets;
}

std::vector<Part> Layout::wallets_of(const std::string& party) const {
  std::vector<Part> wallets = parts(Kind::wallet);
  std::erase_if(wallets, [&](Part part) { return addresses_.wallet_names[part.index] != party; });
  return wallets;
}

bool Layout::is_hosted(const std::string& party) const {
  return std::ranges::binary_search(addresses_.hosted_names, party);
}

std::string Layout::name_of(Part part) const {
  if (part.kind != Kind::wallet) return fmt::format("{}s/{:02}", to_string(part.kind), part.index);
  const std::string& party = addresses_.wallet_names.at(part.index);
  const uint32_t member = part.index - wallets_of(party).front().index;
  return wallet_path(party) + (member == 0 ? "" : fmt::format("@{}", member));
}

fs::path Layout::config_of(Part part) const {
  return folder_of(part) / fmt::format("{}.toml", to_string(part.kind));
}

// A member's name may be any text, and must not lead out of the folder.
std::string Layout::wallet_path(const std::string& member) {
  const std::string encoded = net::percent_encode(member);
  return "wallets/" + (encoded.starts_with('.') ? "%2E" + encoded.substr(1) : encoded);
}

Result<std::vector<notes::Seed>> Layout::read_seeds() const {
  return cluster::read_seeds(folder_ / kSeedsFile);
}

Result<ledger::Genesis> Layout::read_genesis() const {
  return read_file(folder_ / kGenesisFile).and_then(ledger::decode_genesis);
}

Result<std::vector<notes::Seed>> read_seeds(const fs::path& file) {
  const auto text = read_text_file(file);
  PLEDGER_TRY(text);
  const std::vector<std::string> lines = absl::StrSplit(*text, '\n', absl::SkipEmpty());
  std::vector<notes::Seed> seeds;
  for (const std::string& line : lines) {
    PLEDGER_TRY(notes::import_seed(line).map([&](const auto& seed) { seeds.push_back(seed); }));
  }
  return seeds;
}

}  // namespace pledger::cluster
