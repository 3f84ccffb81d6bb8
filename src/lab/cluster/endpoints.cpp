#include "cluster/endpoints.h"

namespace pledger::cluster {

SharedEndpoints direct_endpoints(const Layout& layout) {
  return std::make_shared<const wallet::Endpoints>(wallet::Endpoints{
      .validators = layout.addresses().validators, .tls = layout.validator_tls()});
}

Result<SharedEndpoints> endpoints_of(const Layout& layout, const std::string& member) {
  if (layout.addresses().relays.empty()) return direct_endpoints(layout);
  return layout.member_tls(member).map([&](const net::Tls& tls) {
    return std::make_shared<const wallet::Endpoints>(
        wallet::Endpoints{.relays = layout.addresses().relays,
                          .tls = tls,
                          .feed_relays = layout.addresses().feed_relays});
  });
}

}  // namespace pledger::cluster
