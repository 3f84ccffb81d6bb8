// The way to an identity provider.
#pragma once

#include <functional>

#include "base/result.h"
#include "net/http.h"

namespace pledger::service::sign_on {

struct Fetch {
  std::string url;
  std::string authority;  // In PEM. Empty for the system's.
  std::string authorization{};
  std::string form{};  // If there is one, it is posted.
};

struct Link {
  // It blocks, follows no redirect, and fails with `provider_failed`.
  std::function<Result<net::HttpResponse>(const Fetch&)> fetch;
  std::function<void(Task)> run_off_loop;
};

// Over HTTPS, on threads that serve nothing else. So a provider that hangs delays no password.
Link https_link();

}  // namespace pledger::service::sign_on
