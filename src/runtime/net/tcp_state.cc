#include "runtime/net/tcp_state.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace paceline {

TcpState TcpStateOf(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.acknowledged_bytes = info.tcpi_bytes_acked,
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .bytes_per_second = info.tcpi_delivery_rate,
          .ignored_tries = std::max(info.tcpi_retransmits, info.tcpi_probes),
          .unanswered = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .sent_bytes = info.tcpi_bytes_sent,
          .resent_bytes = info.tcpi_bytes_retrans};
}

}  // namespace paceline
