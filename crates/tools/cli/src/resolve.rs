//! `becalm resolve`: halts a stuck call, and later gives it the response that its service would have given.

use crate::cluster::Existing;
use crate::terminal::printable;
use becalm_operate::StuckCall;
use becalm_operate::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
#[command(
    after_help = "First halt the call, wait for its quiet time, and then ask the service what really became of it. \
                        Neither a halt nor a response can be undone."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The call's idempotency key, as `becalm status` shows it
    key: String,
    /// Only stop the call's attempts, and say what is left of its quiet time
    #[arg(long, conflicts_with_all = ["status", "body"])]
    halt: bool,
    /// The response's HTTP status
    #[arg(long, required_unless_present = "halt")]
    status: Option<u16>,
    /// The response's body
    #[arg(long, value_name = "JSON", required_unless_present = "halt")]
    body: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    match args.status.zip(args.body) {
        Some((status, body)) => println!("{} has logged your answer.", admin.resolve(&args.key, status, &body)?.name),
        None => describe(&admin.halt(&args.key)?),
    }
    Ok(())
}

fn describe(call: &StuckCall) {
    if let Some(body) = &call.body {
        println!("The call to `{}` began {} s ago, and is halted.", call.service, call.seconds);
        println!("It was sent as: {}", printable(call.head.as_deref().unwrap_or_default()));
        println!("Its body: {}", printable(body));
    } else {
        println!(
            "The call began {} s ago, and is halted. Its version is missing, so it cannot be shown.",
            call.seconds
        );
    }
    call.last_attempt.iter().for_each(|failure| println!("Its last attempt got {failure}."));
    match (call.quiet_seconds_left, call.may_be_in_flight) {
        (None, _) => println!("Its quiet time begins once every replica has logged the halt. Repeat this command."),
        (Some(0), true) => println!("An attempt is still open. Repeat this command."),
        (Some(0), false) if call.body.is_none() => {
            println!("Its quiet time is over. Ask the service now, and then abandon the workflow with `becalm cancel`.")
        }
        (Some(0), false) => println!("Its quiet time is over. Ask the service now, and then give its response."),
        (Some(left), _) => println!("{left} s of its quiet time are left. Repeat this command then."),
    }
}
