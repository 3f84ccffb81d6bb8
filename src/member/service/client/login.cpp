#include "service/client/login.h"

#include "base/files.h"

namespace pledger::service {

config::Settings settings_of(Login& login) {
  return {{"wallet", &login.wallet, "Where the wallet listens.", config::kRequired},
          {"authority", &login.authority, "The certificate that vouches for the wallet.",
           config::kRequired},
          {"token", &login.token, "The clerk's API token, for commands.", config::kRequired},
          {"name", &login.name, "The clerk's name, for signing in on the page."},
          {"password", &login.password, "The clerk's first password, for the page."},
          {"others", &login.others, "If the wallet is a group: where its other members listen."}};
}

Result<net::Tls> tls_of(const Login& login) {
  return read_text_file(login.authority).and_then([](const std::string& authority) {
    return net::Tls::make({.roots_pem = {authority}});
  });
}

}  // namespace pledger::service
