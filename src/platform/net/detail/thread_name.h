#pragma once

#include <pthread.h>

#include <string>

namespace pledger::net {

inline void name_this_thread(const std::string& name) {
  constexpr size_t kLongestName = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kLongestName).c_str());
}

}  // namespace pledger::net
