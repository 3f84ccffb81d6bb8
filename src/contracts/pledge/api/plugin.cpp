// A pledge needs no route of its own: it is entered, approved and found like any other request.
#include "contracts/list.h"
#include "contracts/pledge/wallet/pledges.h"

namespace pledger::pledge {
namespace {

class PledgePlugin final : public service::Plugin {
 public:
  std::unique_ptr<wallet::Contract> make_contract() override { return std::make_unique<Pledges>(); }
};

}  // namespace

std::unique_ptr<service::Plugin> make_plugin() { return std::make_unique<PledgePlugin>(); }

}  // namespace pledger::pledge
