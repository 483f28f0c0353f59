/* delay DEVICE MICROSECONDS: makes a TUN device, and hands each packet that is routed into it back after that time.
 * It prints a line once the device exists. The device goes with the process. Not every kernel has netem.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

struct packet {
  struct packet *next;
  long due, length;
  char bytes[];
};

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(int count, char **arguments) {
  if (count != 3) errx(2, "usage: delay DEVICE MICROSECONDS");
  struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(device.ifr_name, arguments[1], IFNAMSIZ - 1);
  struct pollfd tun = {.fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), .events = POLLIN};
  if (tun.fd < 0 || ioctl(tun.fd, TUNSETIFF, &device)) err(1, "cannot make %s", arguments[1]);
  puts("ready");
  fflush(stdout);

  static char buffer[1 << 16];
  struct packet *first = NULL, *last = NULL;
  for (long delay = atol(arguments[2]);;) {
    long length = read(tun.fd, buffer, sizeof buffer);
    if (length > 0) {
      struct packet *packet = malloc(sizeof *packet + length);
      if (!packet) err(1, "cannot keep a packet");
      *packet = (struct packet){.due = now() + delay, .length = length};
      memcpy(packet->bytes, buffer, length);
      last = *(first ? &last->next : &first) = packet;
    }
    long wait = first ? first->due - now() : 1000000;
    if (wait <= 0) {
      struct packet *due = first;
      if (write(tun.fd, due->bytes, due->length) < 0) warn("a packet is lost");
      first = due->next;
      free(due);
    } else if (length <= 0) {
      ppoll(&tun, 1, &(struct timespec){wait / 1000000, wait % 1000000 * 1000}, NULL);
    }
  }
}
