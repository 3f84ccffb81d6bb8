#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>

namespace pledger::net {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using ErrorCode = boost::system::error_code;
using AsioTimer =
    asio::basic_waitable_timer<std::chrono::steady_clock,
                               asio::wait_traits<std::chrono::steady_clock>, Executor>;

struct Reactor {
  // Asio opens its descriptors for the first timer, and throws then if the process has none left.
  Reactor() { const AsioTimer first(context); }

  // These two outlive the context, whose unfinished tasks may use the loop as they are destroyed.
  std::atomic<bool> stopped = false;
  std::mutex stop_mutex;  // Keeps `stop` from stranding a `call`.

  asio::io_context context{1};
  asio::executor_work_guard<Executor> keep_running = asio::make_work_guard(context);
};

}  // namespace pledger::net
