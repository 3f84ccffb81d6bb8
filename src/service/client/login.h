#pragma once

#include "config/settings.h"

namespace pledger::service {

// How to reach a wallet as one of its clerks. Read it with config::load<Login>.
struct Login {
  net::Address wallet;
  std::filesystem::path authority;
  std::string token;
  std::string name;
  std::string password;
  std::vector<net::Address> others;
};

inline config::Settings settings_of(Login& login) {
  return {{"wallet", &login.wallet, "Where the wallet listens.", config::kRequired},
          {"authority", &login.authority, "The certificate that vouches for the wallet.",
           config::kRequired},
          {"token", &login.token, "The clerk's API token, for commands.", config::kRequired},
          {"name", &login.name, "The clerk's name, for signing in on the page."},
          {"password", &login.password, "The clerk's first password, for the page."},
          {"others", &login.others, "If the wallet is a group: where its other members listen."}};
}

}  // namespace pledger::service
