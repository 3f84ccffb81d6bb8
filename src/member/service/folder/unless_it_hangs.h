#pragma once

#include <future>
#include <stop_token>
#include <thread>

#include "base/attempt.h"

namespace pledger::service {

// A thread that waits on a hung mount can be neither stopped nor joined. So `work` gets one of its
// own, which is left behind if it does not end soon after `stop`. It must own all that it uses, and
// return a Result.
template <class Work, class Answer = std::invoke_result_t<Work>>
Answer unless_it_hangs(Work work, const std::stop_token& stop) {
  std::packaged_task<Answer()> task([work = std::move(work)] { return attempt_to_answer(work); });
  std::future<Answer> answer = task.get_future();
  std::thread thread(std::move(task));
  for (bool is_last_wait = false; !is_last_wait;) {
    is_last_wait = stop.stop_requested();
    if (answer.wait_for(std::chrono::seconds(1)) == std::future_status::ready) {
      thread.join();
      return answer.get();
    }
  }
  thread.detach();
  return fail("stopped", "the backup folder did not answer before the stop");
}

}  // namespace pledger::service
