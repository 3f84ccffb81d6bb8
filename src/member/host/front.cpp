#include "host/front.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include "host/back_office.h"
#include "plugins/plugins.h"

namespace pledger::host {
namespace {

service::Routes members_routes() {
  service::Routes routes = service::Router(make_plugins()).routes();
  std::ranges::move(joining_routes(), std::back_inserter(routes));
  return routes;
}

}  // namespace

Front::Front(const Config& config)
    : config_(config), members_(members_routes()), operators_(BackOffice::operators_routes()) {}

std::optional<std::string> Front::label_in(const net::HttpRequest& head) const {
  const std::string_view given = net::find_header(head.headers, "Host").value_or("");
  const std::string name = absl::AsciiStrToLower(std::string(given.substr(0, given.find(':'))));
  if (name == config_.domain) return "";
  std::string label = name.substr(0, name.find('.'));
  if (!check_label(label) || name != label + "." + config_.domain) return std::nullopt;
  return label;
}

bool Front::may_repeat(const net::HttpRequest& request) const {
  return (label_in(request) == "" ? operators_ : members_).may_repeat(request);
}

net::HttpServerOptions Front::options(const net::Tls& tls, service::Screen screen) const {
  net::HttpServerOptions options =
      service::options_for_clerks(config_.common, tls, members_, std::move(screen));
  options.threads = 1 + threads_of(config_) / 2;
  options.max_connections = ::sysconf(_SC_OPEN_MAX) * 3 / 4;
  options.max_incoming_bytes *= 4;
  options.body_limit = [this](const net::HttpRequest& head) {
    return (label_in(head) == "" ? operators_ : members_).body_limit_of(head);
  };
  return options;
}

}  // namespace pledger::host
