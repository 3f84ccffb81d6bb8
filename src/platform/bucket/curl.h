// libcurl brings two dozen other libraries with it, and loading those made every command 6 ms
// slower. So it is loaded only by a process that uses S3.
#pragma once

#include <curl/curl.h>

#include "base/result.h"

namespace pledger::bucket {

struct Curl {
  decltype(&curl_easy_init) easy_init = nullptr;
  decltype(&curl_easy_cleanup) easy_cleanup = nullptr;
  decltype(&curl_easy_reset) easy_reset = nullptr;
  decltype(&curl_easy_setopt) easy_setopt = nullptr;
  decltype(&curl_easy_perform) easy_perform = nullptr;
  decltype(&curl_easy_getinfo) easy_getinfo = nullptr;
  decltype(&curl_easy_strerror) easy_strerror = nullptr;
  decltype(&curl_slist_append) slist_append = nullptr;
  decltype(&curl_slist_free_all) slist_free_all = nullptr;
};

const Result<Curl>& load_curl();  // Only the first call does any work.

}  // namespace pledger::bucket
