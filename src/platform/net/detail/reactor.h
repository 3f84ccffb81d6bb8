#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <set>

#include "base/lag.h"

namespace pledger::net {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using ErrorCode = boost::system::error_code;
using AsioTimer =
    asio::basic_waitable_timer<std::chrono::steady_clock,
                               asio::wait_traits<std::chrono::steady_clock>, Executor>;

struct Reactor {
  // These two outlive the context, whose unfinished tasks may use the loop as they are destroyed.
  std::atomic<bool> stopped = false;
  std::mutex stop_mutex;  // Keeps `stop` from stranding a `call`.

  asio::io_context context{1};
  asio::executor_work_guard<Executor> keep_running = asio::make_work_guard(context);

  std::mutex deadlines_mutex;
  std::multiset<AsioTimer::time_point> deadlines;  // Of the loop's tasks that wait for a time.
  Lag lag;  // On the timers' clock, and under the same mutex.
  // Making it also has Asio open its descriptors, so no later timer can throw for want of them.
  AsioTimer next_deadline{context};
};

}  // namespace pledger::net
