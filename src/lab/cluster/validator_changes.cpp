#include "cluster/validator_changes.h"

#include <future>
#include <thread>

#include "cluster/endpoints.h"
#include "cluster/files.h"
#include "cluster/validator_folder.h"
#include "consortium/governance.h"
#include "contracts/pool/wallet/state_of.h"
#include "disclosure/ledger_reader.h"
#include "discovery/discovery.h"
#include "discovery/joiner_addresses.h"
#include "ledger/old_disks.h"

namespace pledger::cluster {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::chrono::minutes kPatience{10};  // A joiner must fetch the whole ledger.

Result<ledger::Act> sign_as_the_banks(const Layout& layout, const ledger::Fields& fields,
                                      const ledger::ValidatorChange& change) {
  ledger::WantedValidators wanted(layout.charter(), fields);
  PLEDGER_TRY(wanted.apply(change));
  PLEDGER_TRY(check_growth(layout.charter(), fields, wanted));
  PLEDGER_TRY(discovery::check_joiner_addresses(change, wanted,
                                                {.clients = layout.addresses().validators}));
  const auto pool = pool::State::read(ledger::id_of(layout.charter()), fields);
  PLEDGER_TRY(pool);
  const consortium::PublicView view{fields, *pool};
  const auto proposal = consortium::propose(view, change);
  PLEDGER_TRY(proposal);
  const auto seeds = layout.read_seeds();
  PLEDGER_TRY(seeds);
  std::vector<ledger::Endorsement> endorsements;
  for (const notes::Seed& seed : *seeds) {
    if (const auto one = endorse(view, *proposal, notes::spending_key(seed)))
      endorsements.push_back(*one);
  }
  return act_of(view, *proposal, endorsements);
}

Result<> submit(const disclosure::Source& source, const ledger::Act& act) {
  std::promise<protocol::Reply> answer;
  net::EventLoop loop("govern");
  const auto transport = wallet::open_https_transport(loop, source.endpoints);
  wallet::Client client(loop, *transport, source.validators);
  loop.call(
      [&] { client.submit(act, [&](const protocol::Reply& reply) { answer.set_value(reply); }); });
  const bool is_answered = answer.get_future().wait_for(1min) == std::future_status::ready;
  loop.stop();
  return is_answered ? Result<>{} : fail("no_quorum", "the validators do not answer");
}

// A copy of an act that was sent twice is out of turn though it committed, so the ledger says.
Result<> enact(const Layout& layout, const ledger::ValidatorChange& change) {
  const ledger::LedgerId id = ledger::id_of(layout.charter());
  const disclosure::Source source{
      std::make_shared<wallet::KnownValidators>(id, layout.validators()), direct_endpoints(layout)};
  const auto read_head = [&] { return disclosure::LedgerReader(source, {}).read_state(); };
  const auto act = read_head().and_then([&](const wallet::SharedSeal& head) {
    return sign_as_the_banks(layout, head->fields, change);
  });
  PLEDGER_TRY(act);
  PLEDGER_TRY(submit(source, *act));
  const auto after = read_head();
  PLEDGER_TRY(after);
  if (consortium::is_enacted({(*after)->fields, pool::state_of(**after)}, act->motion)) return {};
  return fail("out_of_turn",
              "another act came first, or a validator that stays has a joiner's address");
}

// Gives the layout as it is once `is_done` holds for the ledger's set.
template <class Done>
Result<Layout> await_set(const Layout& layout, Done is_done) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  ledger::SharedSet set = layout.validators();
  while (!is_done(*(set = discovery::ask_for_updates(set, member_addresses(layout))))) {
    if (std::chrono::steady_clock::now() > deadline) {
      return fail("not_ready", "the act has committed, but the change is not complete:\n" +
                                   to_text(Cluster(layout, {.detached = true}).survey()));
    }
    std::this_thread::sleep_for(100ms);
  }
  PLEDGER_TRY(discovery::save_set(*set, layout.folder() / kSetFile));
  return Layout::open(layout.folder());
}

// Its settings are those of a present validator.
Result<ledger::Joiner> make_joiner(const Layout& layout, Part part, const net::Address& peer) {
  const fs::path model = layout.config_of(layout.parts(Kind::validator).front());
  auto config = config::load<validator::Config>(model);
  PLEDGER_TRY(config);
  config->keys = validator::Config{}.keys;
  config->data = validator::Config{}.data;
  config->peer_listen = peer;
  config->client_listen = peer.plus(kPortsOfValidator - 1);
  config->join = layout.addresses().validators;

  std::error_code ignored;
  remove_all(layout.folder_of(part), ignored);  // What an earlier try left.
  const auto info = make_validator_keys(layout, part);
  PLEDGER_TRY(info);
  PLEDGER_TRY(configure_validator(layout, part, *config));
  return ledger::Joiner{*info, to_string(config->peer_listen), to_string(config->client_listen)};
}

Result<Layout> open_up_to_date(const fs::path& folder) {
  return Layout::open(folder).and_then([](const Layout& layout) {
    return await_set(layout, [](const ledger::ValidatorSet&) { return true; });
  });
}

}  // namespace

std::vector<net::Address> member_addresses(const Layout& layout) {
  std::vector<net::Address> addresses;
  for (const Part part : layout.parts(Kind::validator)) {
    addresses.push_back(layout.addresses().validators[part.index]);
  }
  return addresses;
}

Result<Part> add_validator(const fs::path& folder) {
  const auto layout = open_up_to_date(folder);
  PLEDGER_TRY(layout);
  const auto ports = net::ReservedPorts::reserve(kPortsOfValidator);
  PLEDGER_TRY(ports);
  const Part part{Kind::validator, static_cast<uint32_t>(layout->validators()->ever().size())};
  const auto joiner = make_joiner(*layout, part, {"127.0.0.1", ports->first()});
  PLEDGER_TRY(joiner);
  PLEDGER_TRY(enact(*layout, {.add = {*joiner}}));
  const auto admitted = await_set(
      *layout, [&](const ledger::ValidatorSet& set) { return set.is_member(part.index); });
  PLEDGER_TRY(admitted);

  Cluster cluster(*admitted, {.detached = true});
  PLEDGER_TRY(cluster.start(part));
  PLEDGER_TRY(cluster.await_ready(part, kPatience));
  return open_up_to_date(folder).map([&](const Layout&) { return part; });
}

Result<> remove_validator(const fs::path& folder, Part part) {
  const auto layout = open_up_to_date(folder);
  PLEDGER_TRY(layout);
  if (part.kind != Kind::validator)
    return fail("no_part", "name a validator, such as validators/02");
  if (layout->validators()->is_member(part.index)) {
    PLEDGER_TRY(enact(*layout, {.remove = {layout->validators()->ever()[part.index].info.name}}));
    PLEDGER_TRY(await_set(
        *layout, [&](const ledger::ValidatorSet& set) { return !set.is_member(part.index); }));
  }
  Cluster(*layout, {.detached = true}).stop(part);
  std::error_code error;
  for (const fs::path& own : {validator::Config{}.keys, validator::Config{}.data}) {
    if (!error) remove_all(layout->folder_of(part) / own, error);
  }
  return error ? fail("bad_folder", "cannot destroy its keys and its disk: " + error.message())
               : Result<>{};
}

Result<> change_validators(const fs::path& folder, const ledger::ValidatorChange& change) {
  return open_up_to_date(folder).and_then(
      [&](const Layout& layout) { return enact(layout, change); });
}

}  // namespace pledger::cluster
