#pragma once

#include "config/settings.h"
#include "net/tls.h"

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

config::Settings settings_of(Login& login);

// Trusts the wallet by the login's `authority`.
Result<net::Tls> tls_of(const Login& login);

}  // namespace pledger::service
